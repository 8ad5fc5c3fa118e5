# After `force-admit`, a snapshot of a lost version deleted a later row

**Found by:** a model testing the operator's tools.

**Symptom:** An unarchived commit was lost, and a later append got its version number and row id. A snapshot or a pylance
handle of the lost version read and deleted the later row.

**Cause:** Tables got new ids only if the archive was ahead of the log.

**Fix:** On any evidence of a loss, the leader archives its state and restores it, which loses nothing more and changes the ids.

**Open:** A rolled-back disk that completes an intact majority leaves no evidence unless the archive is ahead or a table was lost
(`force_admit_misses_rolled_back_disk`). New ids after every forced admission would end all handles and leases, and refuse
writes by name, after [one that loses nothing](forced-admission-distrusted-names.md). Emptying that disk avoids the bug.

**Test:** `force_admit_snapshot_deletes_later_row`.

**Cost:** Without an intact majority, handles and leases end and the caches start cold, even if the survivor had every commit.
