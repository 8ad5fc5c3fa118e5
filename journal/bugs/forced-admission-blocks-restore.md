# A forced admission blocked an interrupted restore

Found by a model testing the operator's tools.

**Symptom.** The voters were killed after a restore's takeover of the bucket, and two were forced. Each repeat failed
with "this cluster is in use", and each change with "the catalog is being restored".

**Cause.** The recovery finished only a restore that had recorded its archive object. For any other, `FinishEpoch`
skipped table ids, which marks a cluster as in use.

**Fix and cost.** The recovery [finishes every restore that owns the bucket](forced-admission-hides-archive.md).

**Test.** The case `force_admit_blocks_interrupted_restore`.
