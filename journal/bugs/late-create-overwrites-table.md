# A pylance append that found no version replaced the table's rows

**Found by:** a model testing the life cycle of tables.

**Symptom:** `write_dataset` in the mode `append` or `create` was acknowledged, and left only its own rows. It had started on a
declared table before another client's commit, or had stalled until the version that it listed expired.

**Cause:** Lance turns a write that finds no version into an Overwrite with `read_version` 0, and commits that on any head. It
does so without Pennon too.

**Fix:** Every Overwrite with `read_version` 0 is refused once the table has a version. The rule reads only the transaction and its
version number, so no state of a handle or a node can change it.

**Cost:** `LanceDataset.commit` of an Overwrite needs a `read_version`, which pylance lets it omit. The error says so.
`write_dataset(mode="overwrite")` and LanceDB send the version that they opened.

**What failed:** The first fix refused it only from a handle that may have found no version: one that was issued before the first version,
or had got 404 for an expired manifest, and had not committed since. It missed a handle that a Lance session keeps from the name's earlier table,
two writers that share a handle, and a node's restart. A creator that overwrites its table on purpose sends the same requests as the second
of those writers, so no record of handles can tell them apart.

**Test:** The cases `append_to_declared_table_overwrites_commits`, `stalled_lance_append_overwrites_table`, `session_create_overwrites_recreated_table`,
`shared_handle_overwrites_first_commit`, `session_commit_hides_expired_manifest` and `overwrite_without_read_version`.
