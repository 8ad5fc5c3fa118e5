# An index optimization that was planned on a lost version indexes old values (open)

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`.

**Symptom:** `OptimizeIndices.plan` ran at a version that a restore lost, and an update of the indexed column took that version's
number. The plan's tasks then ran, and their commit landed. Filters found the updated row only by its old value.

**Cause:** A task merges the index segments of its plan, with their fragment bitmaps from before the update. Its files are newer
than the restore marker, and Lance sees no commit after the plan's version.

**Tried:** We compared the transaction of that plan with the transaction of a plan made after the update, whose index is right.
They differ only in UUIDs and creation times, and both new indices are newer than the restore. The read version, `dataset_version`, fragment
bitmaps, file sizes and removed indices match. So a check of that metadata refuses both or neither.

**Not tried:** Comparing the contents of each type of index with the column, or never reusing a version number after a restore.

**Test:** The case `index_plan_answers_wrongly_after_restore`, which is expected to fail.
