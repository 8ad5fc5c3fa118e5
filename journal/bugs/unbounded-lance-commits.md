# Sizes in a Lance commit stopped cache nodes

**Found by:** a model testing Lance clients.

**Symptom:** Fragments of 4 billion rows with no file, an index file of 2^60 bytes, a null column of 4 GiB a
row and a flipped bit in a deletion file each exhausted or aborted nodes.

**Cause:** The sizes were trusted, and then allocated.

**Fix:** A commit is refused for each. Deletion files go through the IPC decoder for untrusted input. For
tables that already hold such a commit, a node refuses to index more than 3 rows for each byte of
`memory_bytes` and to serve a schema past the row limit, and warming and prefetch bound a list of extents
before they build it.

**Tests:** The cases `fileless_fragment_exhausts_nodes`, `index_file_size_aborts_nodes`,
`wide_null_column_exhausts_nodes` and `deletion_file_bit_aborts_node`.

**Cost:** Such a table gives native clients `LimitExceeded` until a Lance client drops the column or the
fragments.
