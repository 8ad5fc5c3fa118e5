# A compaction that was planned on a lost version reverted later writes

**Found by:** a model testing the fix in `prepared-transaction-outlives-restore.md`. The model that fixed it found the repack.

**Symptom:** `Compaction.plan` ran at a version that a restore lost, and its tasks ran afterwards. A rewrite revived a row that
was deleted after the restore, and removed a live one. A repack of columns replaced a later value with the lost one.

**Cause:** A task reads the files that its plan names, and its output is newer than the restore marker. The server required only
that a rewritten fragment shares one data file with the table's.

**Fix:** Each old fragment of a Rewrite must have the deleted rows of the table's, and each field in the same file. The comparison
is with the parent version, since only a Project may change such a fragment after the read version. A Delete, an Update or a Merge
puts its fragments in the manifest, where a lost file is refused as older than the marker.

A repack does not name what it read. In a bucket with a restore marker, the server compares the old and new values of a
registered or restored table instead. It does so for any file that is declared to change no value, also in a `CompositeOperation`.

That comparison first stopped after 128 reads and accepted the rest, which lost an update in the 129th fragment. It now covers every row
of each fragment that may precede the restore. The fragment ids that a restore skips show which those are, with no new record: all
ids after a table's last gap of 2^20 are later ones. After 100 s the commit is refused. The node remembers each verified range of
16 MiB, so a repeat with the same results continues.

**Tests:** The cases `compaction_plan_revives_row_after_restore`, `repack_plan_reverts_update_after_restore` and
`large_repack_plan_reverts_update_after_restore`, `test_rewrite_of_other_fragment_contents_is_refused` and
`test_compaction_lands_after_columns_were_dropped`.

**Cost:** Such a repack reads its old and new files, in up to a third of the memory of requests, and one that takes over 100 s
must be repeated or split. See [its effect on retries](repack-starves-after-restore.md).

**Superseded:** The comparison of values is removed, since [a recovery no longer reuses version numbers](../version-gaps.md).
