# After a restore with no table, cleanup and the archiver did not run

**Found by:** a model that traced a rare failure of the case `restore_leaves_deregistered_table_fenced`.

**Symptom:** If the archive had no live or dropped table, a deregistered table kept its fence until another table was created.

**Cause:** Both jobs wait until the cluster has used or skipped a table id. Such a restore skips ids only if the two clusters were created within two seconds, as in most runs of the case.

**Fix:** The restore logs `RecordClaim` if it has used no id.

**Test:** The same case, which now waits two seconds before it creates the second cluster.

**Cost:** One log entry and one archive object in such a restore.
