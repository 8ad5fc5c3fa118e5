# A Lance handle edited rows of a version that it had never read

**Found by:** a model testing recovery.

**Symptom:** A handle was at a version that `pennon restore` lost, or its table was deregistered, rebuilt at the same
location and registered again. Its delete, update or compaction then removed other rows, which had the same fragment id.

**Cause:** A client refreshes its credentials by name, and so got those of the new table id. The translation trusted the
transaction's fragment ids.

**Fix:** The issued `user_agent`, which survives a refresh, holds the table id and the recovery epoch. The gateway refuses
a handle with another id or an older epoch, which also covers `force-admit`. For a transaction that
reaches a new handle, a fragment that it rewrites or deletes rows of must share a file with the table's.

The first fix passed every handle of another location, because a Lance session reuses its S3 client for the next table of a
name. A model testing it found that such a client was never checked again. It now passes only for a table that was created
under its own id, and only in the same recovery epoch. For prepared transactions, see `prepared-transaction-outlives-restore.md`.

**Tests:** The cases `lance_handle_edits_lost_version`, `lance_handle_edits_rebuilt_table` and
`lance_handle_outlives_forced_admission`, and
`test_delete_that_was_prepared_on_other_files_is_refused`. Also `reused_session_handle_edits_lost_version`.

**Cost:** After a recovery, handles that lost nothing must be opened again too. A Lance session reuses their S3 client
while one of them exists, so it is refused as well. The same holds if a registered or restored table takes a handle's name.
