# A Lance handle edited rows of a version that it had never read

**Found by:** a model testing recovery.

**Symptom:** A handle was at a version that `pennon restore` lost, or its table was deregistered, rebuilt at the same
location and registered again. Its delete, update or compaction then removed other rows, which had the same fragment id.

**Cause:** A client refreshes its credentials by name, and so got those of the new table id. The translation trusted the
transaction's fragment ids.

**Fix:** The issued `user_agent`, which survives a refresh, holds the table id and the recovery epoch. The gateway refuses
a handle of the same location with another id or an older epoch, which also covers `force-admit`. For a transaction that
reaches a new handle, a fragment that it rewrites or deletes rows of must share a file with the table's.

**Still open:** A prepared transaction that only removes whole fragments holds nothing but their ids and a version number.
It could be refused only if recovery skipped the version numbers or the fragment ids that may have been lost.

**Tests:** The cases `lance_handle_edits_lost_version`, `lance_handle_edits_rebuilt_table` and
`lance_handle_outlives_forced_admission`, and
`test_delete_that_was_prepared_on_other_files_is_refused`. `prepared_delete_removes_later_fragment` is an expected failure.

**Cost:** After a recovery, handles that lost nothing must be opened again too. A Lance session reuses their S3 client
while one of them exists, so it is refused as well.
