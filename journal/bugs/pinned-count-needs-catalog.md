# A pinned `count_rows` failed without the catalog

**Found by:** a model checking the manual.

**Symptom:** Without a majority, a REST `count_rows` with `version` and `table_id` got 503.

**Cause:** Only `take` skipped the read barrier that resolves a name.

**Fix:** Both use `read_table_version`. Routes that describe a table keep the barrier, since they return its current name and properties.

**Test:** The case `pinned_count_needs_catalog`.

**Cost:** As with `take`, a lagging node can answer for a table that was just dropped.
