# A pinned `count_rows` failed without the catalog

**Found by:** a model checking the manual.

**Symptom:** Without a majority, a REST `count_rows` with `version` and `table_id` got 503.

**Cause:** Only `take` skipped the read barrier that resolves a name.

**Fix:** Both use `read_table_version`. Routes that describe a table keep the barrier, since they return its current name and properties.

**Test:** The case `pinned_count_needs_catalog`. A model testing the fix found that a lagging node then called a new table's first version missing, as
it did for a `take` by keys. A table that seems to have no version now gets the barrier (`pinned_count_misses_first_version`).

**Cost:** As with `take`, a lagging node can answer for a table that was just dropped.
