# A cold take of rows with an added column starved

**Found.** A model testing [the waits for memory](waits-for-memory.md). Beside other misses, such takes failed until their timeout.

**Cause.** The records of each data file had a reservation of their own. It queued behind fetches that waited for the memory of the take's
rows, and could not wait to grow. The take also queued for its loads once for every 2 MiB, where other fetches load 32 extents.

**Fix.** The records share the reservation of the rows, and follow its rule: measure, wait, collect again. They are collected in batches of up to
32 MiB, sized by the records so far, which replaces the read-ahead through the cache. The rule now also covers cached rows that
exceed their estimate, and rows from other shards. Both got `Overloaded` whenever another request waited.

**Tests.** `cold_take_of_added_column_starves` in `cases/outages`, and `hit_that_exceeds_its_estimate_waits_for_memory`. The latter at first passed without the fix, because its extent was split and so read as a miss. None covers the wait for another shard's rows.

**Cost.** A take of few columns holds more whole records at a time. A fetch that gives up its rows asks other shards twice. Neither is measured.
