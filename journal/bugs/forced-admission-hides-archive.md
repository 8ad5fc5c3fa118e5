# A forced admission at the start of a restore hid the archive

Found by a model testing the operator's tools.

**Symptom.** The only surviving voter lacked the start of a restore. After `force-admit`, the cluster served an empty
catalog, refused `restore`, and archived that catalog, so a later restore found no table.

**Cause.** The bucket named the cluster, and its newest archive object was the recorded `earlier_object_id`. The
recovery took that for a cluster that had started without the earlier tables, and `FinishEpoch` marked it as in use.

**Fix.** The owner marker tells the two apart: only a restore writes a `previous_lease_ms` above 0. With such a marker
and no import in the log, the recovery waits for the earlier owner's lease, and finishes the restore before
`FinishEpoch`. If entries may be lost, it then replaces the table ids, which those entries may have assigned too. No
record or format changed.

**Test.** The case `force_admit_after_restore_start_hides_archive`.

**Cost.** This recovery waits 1.25 times the earlier owner's `ownership_lease_ms`, 10 s by default.
