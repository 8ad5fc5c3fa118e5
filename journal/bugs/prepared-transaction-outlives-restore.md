# A prepared transaction edited the commits that followed a restore

**Found by:** a model testing the fix in `lance-handle-outlives-its-table.md`.

**Symptom:** A Lance transaction was prepared at a version that a recovery lost, and committed through a new handle. It
removed or replaced rows that were written after the recovery.

**Cause:** A transaction holds no table id. Later commits reused its read version and its fragment ids.

**First fix:** A restore, also that of a forced admission, skips a random number of fragment ids in each table, and writes
`_pennon/last-restore`. An edit is refused if the store says that one of its new files is older than that object. The ids cover
a delete of whole fragments, which names no file. The times cover an edit of a fragment that outlived the restore.

Rejected: catalog time, which may be far ahead of the store's; a fixed number of ids, which a second restore of the same
version would repeat; an empty version for the skip, which would change the restored version numbers.

**What it missed:** A transaction that names no new file and no lost fragment, such as a Project, is not recognized. Nor is one whose
files were all uploaded during a forced admission, in the marker's second or later. A lost renumbering, or a lost overwrite by an
old Lance client, may have used other fragment ids than those that are skipped.

No check can recognize that Project. Built with `LanceSchema.from_pyarrow`, it holds nothing from the server but its read version,
so a valid one that is prepared on the reused number is the same transaction. That rules out a marker in the served schema and
skipped field ids. Refusing both would refuse the column drops of every restored table, as the number of lost versions is unknown.

**Failed attempt:** The number must therefore not be reused. In a prototype, a restore gave each head a version 1 to 17 million higher
and started a new archive span. The four cases passed without the marker and the skipped fragment ids. But a restore
cannot tell whether it has lost anything, and after one that had not:

| | Today | Prototype |
|---|---|---|
| `versions()` | 1 to 12 | 1 to 12, then 14,208,851 |
| pylance's `get_transactions()` | 10 transactions | "Not found" |
| An upsert with base version 12 | Lands | Refused as older than the conflict window |

It was removed, because every restore would break the promise that versions have no gaps. Filling the gap with empty versions was
not built: a read of a lost version would then return the restored rows instead of an error.

**Fix:** The promise now allows that gap, and [a recovery never reuses a version number](../version-gaps.md). The marker is no longer written.

**Tests:** The cases `prepared_delete_removes_later_fragment`, `prepared_column_edit_replaces_later_fragment` and
`prepared_edit_reverts_write_after_restore`, and `prepared_projection_drops_later_column`.

**Cost of the first fix:** An edit that was prepared on a version that survived is refused too. The restored version has a higher
`max_fragment_id` as the head than in the archive. A node asks the store for the marker once for each registered or restored table.
