# A null column cannot be added beside writers (open for unmodified pylance)

**Found by:** a model testing the clients.

**Symptom:** `add_columns` of a field without values raises `CommitConflictError` if any row has been written
since the dataset was opened, although it writes no data file. Nothing is lost. Stop the writers, or repeat the
call on the latest version.

**Cause:** Lance commits it as a Merge, which lists every fragment. Its `check_merge_txn` refuses a Merge after
any append, update, delete or compaction, in the client and before it sends a manifest.

**Fix:** After that conflict, the dataset of `to_lance()` opens the latest version under the commit lock, for which
`describe` takes a header, and adds the columns there unless the schema has changed. The commit stays a Merge, so no conflict
rule changes. A dataset that pylance opened by itself sends nothing that tells this call from `versions()`.

**Cost:** Writers wait while the table is opened and the Merge is committed, or for 250 ms if the schema has changed.

**Failed attempt:** In a6423fd the dataset of `to_lance()` committed such columns as a Project, which Lance
rebases over row writes. All 20 calls of the case landed. But a model testing that change showed that it lost
acknowledged values, so it is reverted. Lance rejects or redoes a stale write after a Merge that gives one of its
column names another field id, and does not after a Project. So after a column was dropped and added again, an
insert, update or `merge_insert` from an older handle landed without that column's values. The Project also
needed a check in the server, since it could pass a stale append whose file held the new field's id. Another
attempt must first move Lance's rules for a write after a Merge into the server.

Considered and not built:

- Hiding the row writes from the listing and rebasing the manifest. That listing equals the one of `versions()`,
  and the client would cache its own manifest under a version number that another commit has.
- Giving the commit lock to whoever opens a table or pauses compaction. Readers with a write key would stop
  the writers, and the commit would still fail once the lock's 250 ms had passed.

**Tests:** The case `add_null_column_beside_writers` and `tests/test_null_columns.py`, whose test of unmodified pylance is an expected failure. The case
`replaced_null_column_loses_lance_writes` fails with the reverted change.
