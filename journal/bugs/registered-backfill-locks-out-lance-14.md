# A registration locked Lance 14 out of a table with a computed column

**Found by:** a model testing registered tables, before a release.

**Symptom:** pylance 14 could not open a registered table with a full-text index of two segments and a later `add_columns`.

**Cause:** The registration gave the rows different creation and update versions, which marks an edit that may have left a stale index entry.

**Fix:** A file that only adds columns advances both versions, unless they already differ. Keeping the update version was rejected: it would be too early.

**Tests:** The case `registered_backfill_locks_out_lance_14`, and `test_registered_rows_stay_marked_as_edited_after_a_new_column`.

**Cost:** Such rows report a creation version that is too late, so an incremental reader may repeat them. A column that was replaced in place still counts as an edit, even if no index has it.

**Open.** Another model found that this fix makes `delta()` report backfilled rows as inserted, where 2dfe3a81 reported nothing and the truth is an update.
`registered_backfill_counts_as_insert` is an expected failure. The fix to try keeps the true creation version, and tells a new column from an edit in `may_have_edits_after`.
In 16 of that model's 242 random histories a rollback also ended with no primary key. In those that it read, the key had been renamed, and cast, overwritten or cleaned up, before the registration. That has no case.
