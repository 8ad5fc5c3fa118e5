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
registered or restored table instead.

**Still open:** That comparison stops after 128 reads of up to 4 MiB, oldest fragments first, to end within the client's timeout.
The case `large_repack_plan_reverts_update_after_restore` shows the loss in the 129th fragment, and is expected to fail.

**Tests:** The cases `compaction_plan_revives_row_after_restore` and `repack_plan_reverts_update_after_restore`,
`test_rewrite_of_other_fragment_contents_is_refused` and `test_compaction_lands_after_columns_were_dropped`.

**Cost:** Such a repack makes those reads, and reserves up to 32 MiB. Not measured.
