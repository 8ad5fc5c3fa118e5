# A null column could not be added beside writers

**Found by:** a model testing the clients.

**Symptom:** `add_columns` of a field without values raised `CommitConflictError` if any row had been written
since the dataset was opened, although it writes no data file.

**Cause:** Lance commits it as a Merge, which lists every fragment. Its `check_merge_txn` refuses a Merge after
any append, update, delete or compaction, in the client and before it sends a manifest.

**Fix:** The dataset of `to_lance()` commits fields and schemas as a Project, which Lance rebases over row
writes. Lance still validates and numbers the fields, in an empty in-memory dataset. Such a rebase can pass a
stale append whose file holds a dropped field with the new field's id, so the server refuses a Project that
adds a field which a data file holds.

**Open:** A dataset from `lance.dataset` or LanceDB, a copy of the dataset (also from `checkout_version` or
pickle), and a SQL expression such as `CAST(NULL AS int)` still send a Merge. Two fixes in the server were
considered and not built:

- Hiding the row writes from the listing and rebasing the manifest. That listing equals the one of `versions()`,
  and the client would cache its own manifest under a version number that another commit has.
- Giving the commit lock to whoever opens a table or pauses compaction. Readers with a write key would stop
  the writers, and the commit would still fail once the lock's 250 ms had passed.

**Tests:** The case `add_null_column_beside_writers`, and `tests/test_null_columns.py`, which also has an
expected failure for the open part.

**Cost:** The version's transaction reads as a Project. A hand-made Project can no longer bring back a dropped
column; a restore does. The whole call took a median of 64 ms beside eight writers, in one run on a busy machine.
