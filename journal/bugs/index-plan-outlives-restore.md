# An index optimization that was planned on a lost version indexes old values

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`.

**Symptom:** `OptimizeIndices.plan` ran at a version that a restore lost, and an update of the indexed column took that version's
number. The plan's tasks then ran, and their commit landed. Filters found the updated row only by its old value.

**Cause:** A task merges the index segments of its plan, with their fragment bitmaps from before the update. Its files are newer
than the restore marker, and Lance sees no commit after the plan's version.

**Tried:** We compared the transaction of that plan with the transaction of a plan made after the update, whose index is right.
They differ only in UUIDs and creation times, and both new indices are newer than the restore. The read version, `dataset_version`, fragment
bitmaps, file sizes and removed indices match. So a check of that metadata refuses both or neither.

**Failed attempt:** 7cd3a79 refused both, but only if the segment replaced ones from before the restore, covered no later fragment, and
newly covered one whose indexed column was in a client's file from after the restore. That stopped this case, also for vector, text and
bitmap indexes. A model testing it showed that it was both too wide and too narrow, so it was removed:

- With no old plan, it refused LanceDB's `optimize()` after a `merge_insert` of some columns, and `optimize_indices()` after a repack.
- It accepted a plan whose tasks had run at the lost version, since the merge copies their results into new files.
- It accepted a plan that followed a lost rollback, where no column file is new, and one that outlived two restores.

Rejected by Lance's source: committing the segment without the doubtful fragment. The client caches the coverage that it sent,
also if it reloads the manifest, and its next commit would restore it. A marker in `dataset_version` fails too, as a merged BTREE
gets the plan's version. Never reusing a version number [broke another promise](prepared-transaction-outlives-restore.md) at the time.

**Failed attempt:** A Python prototype compared the files of a new segment with the rows that it covers. It used only Lance's file reader
on them, since a node links none of Lance's index code. For each of six types it got this case's plan, whose index missed the row, and a fresh plan.
It accepted every fresh one.

| Type | What the files allow it to compare | The old plan |
|---|---|---|
| BTREE, IVF_FLAT | Rows and values | Refused |
| INVERTED, IVF_SQ | Only which rows are present | Refused |
| NGRAM, BLOOMFILTER | Nothing: they hold only posting lists or hashes | Accepted |

The values of the last four need Lance's tokenizers, quantizers and hashes, so the node would build each index again. No commit shows that its plan
is old, so that would apply to every optimization of a restored table. The partial check was not ported to the node.

**Fix:** [A recovery never reuses a version number](../version-gaps.md), so Lance cannot open the plan's version.

**Tests:** The cases `index_plan_answers_wrongly_after_restore`, `index_task_results_outlive_restore` and `index_plan_of_lost_rollback_lands`.
`index_upkeep_refused_after_restore` fails with the removed check.
