# A prepared edit of Lance 14 conflicts although no later version has expired (open)

**Found by:** a model testing the fix in `expired-column-update.md`, which introduced it.

**Symptom:** On a table with an expired version, a valid edit of pylance 14 got a 400. Either the handle's own version
was the newest expired one, or the handle had called `versions()`.

**Cause:** The gateway infers that an edit read a version before a gap from a request for the page after that gap.
Both handles send that request too.

**Fix:** Partial. The barrier of `shared-old-lance-handle.md` makes Lance redo an `update`, `delete` or `merge_insert`, which
then lands. Lance cannot redo a prepared transaction, so `LanceDataset.commit` raises a retryable conflict. Accepting it
would also accept that of a thread with an older version, whose requests are the same.

**Workaround:** Prepare the edit again on the latest version.

**Tests:** The case `old_lance_edit_refused_without_gap`. `old_lance_prepared_edit_conflicts_without_gap` is an expected failure.
