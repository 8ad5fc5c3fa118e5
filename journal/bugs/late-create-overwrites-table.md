# A pylance append that found no version replaced the table's rows

**Found by:** a model testing the life cycle of tables.

**Symptom:** `write_dataset` in the mode `append` or `create` was acknowledged, and left only its own rows. It had started on a
declared table before another client's commit, or had stalled until the version that it listed expired.

**Cause:** Lance turns a write that finds no version into an Overwrite with `read_version` 0, and commits that on any head. It
does so without Pennon too.

**Fix:** Such an Overwrite of an existing version is refused if its handle may have found no version, and has not committed since. That
is a handle that was issued before the first version, which its `user_agent` says, or one that got 404 for an expired manifest.

**Test:** The cases `append_to_declared_table_overwrites_commits` and `stalled_lance_append_overwrites_table`. The first fix missed
a handle that a Lance session keeps from the name's earlier table (`session_create_overwrites_recreated_table`).
`overwrite_without_read_version` checks the intended overwrite.

**Cost:** An intended overwrite from such a handle needs a `read_version`. After its node's restart, so does one from the handle that created the table.

## Still open

`LanceDataset.commit` of an Overwrite may omit `read_version`, and then sends the same transaction. So refusing them all would break
a call that pylance documents, and these remain:

- Two writers share one handle, through its options or a Lance session, and the first commit clears it for the second (`shared_handle_overwrites_first_commit`). A creator that
  overwrites its table on purpose sends the same commits.
- The node restarts, or evicts the handle, between the 404 and the commit. This was not run.
