# An index optimization that was planned on a lost version indexed old values

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`.

**Symptom:** `OptimizeIndices.plan` ran at a version that a restore lost, and an update of the indexed column took that version's
number. The plan's tasks then ran, and their commit landed. Filters found the updated row only by its old value.

**Cause:** A task merges the index segments of its plan, with their fragment bitmaps from before the update. Its files are newer
than the restore marker, and Lance sees no commit after the plan's version.

**Tried:** We compared the transaction of that plan with the transaction of a plan made after the update, whose index is right.
They differ only in UUIDs and creation times, and both new indices are newer than the restore. The read version, `dataset_version`, fragment
bitmaps, file sizes and removed indices match. So a check of that metadata refuses both or neither.

**Fix:** The server refuses both, but only if nothing shows that the plan is new or harmless. It accepts a segment if any of these holds:

| Condition | Why it is safe |
|---|---|
| It replaces no segment, or one that was written after the restore | Lance requires that the table has the segments which a plan replaces |
| It covers a fragment that was added after the restore | The restore skipped the fragment ids of lost versions |
| It is a vector segment with a later `dataset_version` than those it replaces | A merge inherits the oldest, so this is a rebuild. A merged BTREE gets the plan's version |
| No fragment that it newly covers has the indexed column in a client's file from after the restore | The values have not changed |

Rejected by Lance's source: committing the segment without the doubtful fragment. The client caches the coverage that it sent,
also if it reloads the manifest, and its next commit would restore it.

**Still open:** A new plan that meets none of the conditions is refused too, as is a scalar index built with `replace=True`. The
error names two ways to go on. Only the last restore's time is known, so an update between two restores is not noticed. By reading,
neither is one whose fragment a compaction with a deferred remap has since replaced.

**Tests:** The cases `index_plan_answers_wrongly_after_restore` and `index_plans_of_each_type_outlive_restore`.
`index_merge_refused_after_restore` is an expected failure.

**Cost:** That refusal, and up to one store request for each replaced segment and each newly covered file of a client.
