# After `force-admit`, a snapshot of a lost version deleted a later row

**Found by:** a model testing the operator's tools.

**Symptom:** An unarchived commit was lost, and a later append got its version number and row id. A snapshot or a pylance
handle of the lost version read and deleted the later row.

**Cause:** Tables got new ids only if the archive was ahead of the log.

**Fix:** On any evidence of a loss, the leader archives its state and restores it, which loses nothing more and changes the ids.

A [rolled-back disk](forced-admission-trusts-rolled-back-disk.md) leaves no such evidence.

**Test:** `force_admit_snapshot_deletes_later_row`.

**Cost:** Without an intact majority, handles and leases end and the caches start cold, even if the survivor had every commit.
