# A rollback applied a time to live to another column

**Found.** A model testing the time to live found it. A column of durations was replaced by one of Unix times, which got the setting.
A rollback brought the durations back under it, and every row was deleted.

**Cause.** Lance reuses field ids, so an id, a type and a present or former name do not identify a column across a rollback.
With a rename, the setting [moved](rename-ends-ttl.md) to the old column. With none it stayed on the name, as in 2dfe3a81.

**Fix.** Lance reuses an id only once no data file holds it. So a rollback counts as a rename only if both versions have one file with
that field, and another commit only if it writes no file with it. For an unchanged name, `lance_commit/rollback_ttl.rs` follows the column through the Lance commits
after the target. Files alone would end the setting in every rollback over a compaction.

Index requests need no such check. They are in the Lance configuration, which a rollback restores together with the schema.

**Tests.** `cases/retention/rollback_moves_ttl_to_dropped_column.py`, `test_rollback_to_a_replaced_column_ends_time_to_live`
and `test_rollback_over_other_changes_keeps_time_to_live`.

**Cost.** A rollback passes a read barrier, and with a time to live it loads up to 1,000 deltas. The setting ends where neither proof is available.

## Rollbacks and imported versions record no replacement

**Found.** A model found two more losses of every row: `second_rollback_moves_ttl` and `registered_rollback_moves_ttl`.

**Cause.** An empty list of replaced columns counted as proof. An imported version has no such list, and that of a rollback
names a column of an equal schema only if it had a time to live.

**Fix.** A shared data file of the column is the first proof. Otherwise the column is traced from both versions back to a common ancestor, which must have it.
A rollback leads to its target. An overwrite, an imported version without a transaction, or a schema without the field ends the setting.
Counting every rollback and imported version as unknown was rejected on paper: it would end the setting after any later compaction.

**Tests.** The two cases, `test_second_rollback_keeps_time_to_live`, `test_rollback_to_a_column_of_another_branch_ends_time_to_live`
and `test_rollback_to_a_registered_version_keeps_time_to_live_of_the_same_column`.

**Cost.** Two more lookups of table states in a rollback with a time to live, unmeasured. No format changes.

**Limit.** A node of 2dfe3a81 that commits the rollback makes no such check.

## The check outlasted the commit lock

A model found that a rollback over 600 archived Lance commits failed beside a writer (`ttl_rollback_times_out`). The check read one delta at a time,
each a store request, and the commit lock ended after 2 s. 2dfe3a81 has no such check. A shared data file now spares the reads, and otherwise
64 deltas are opened at a time. Each has up to 1 MiB that is not reserved from the memory budget. A much slower store can still outlast the lock.
