# A prepared edit of Lance 14 conflicts although no later version has expired (open)

**Found by:** a model testing the fix in `expired-column-update.md`, which introduced it.

**Symptom:** On a table with an expired version, a valid edit of pylance 14 got a 400. Either the handle's own version
was the newest expired one, or the handle had called `versions()`.

**Cause:** The gateway infers that an edit read a version before a gap from a request for the page after that gap.
Both handles send that request too.

**Fix:** Partial. The barrier of `shared-old-lance-handle.md` makes Lance redo an `update`, `delete` or `merge_insert`, which
then lands. An edit needs no barrier if its new deletion files name a read version after which nothing has expired. Lance
rewrites such a file when it merges it with a later one, so one of them must be its fragment's first, or every edited
fragment must have a new one and its current data files.

**Still open:** An edit of columns or of whole fragments, or one that only inserts keys, names no version. Lance cannot redo a
prepared one, so `LanceDataset.commit` raises a retryable conflict. Accepting it would also accept that of a thread with an
older version, whose requests are the same. Prepare it again on the latest version.

**Tests:** The cases `old_lance_edit_refused_without_gap` and `old_lance_prepared_edit_conflicts_without_gap`.
`old_lance_prepared_fragment_edit_conflicts` is an expected failure.
