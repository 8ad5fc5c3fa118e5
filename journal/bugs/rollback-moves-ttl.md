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

**Limit.** Two kinds of version do not record that they replaced a column by one of the same name: those that a registration imported, and a rollback
of a table that had no time to live on it then. A rollback over only such versions keeps the setting.
