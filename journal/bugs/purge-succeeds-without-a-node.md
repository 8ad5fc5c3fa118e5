# A purge succeeded although it had missed a node

Found by a model that tested the system.

**Symptom.** A node that was cut off or paused served the erased row after the purge had returned, or uploaded it.

**Cause.** The purge skipped the nodes that the catalog did not reach, and only listed them.

**Fix.** It erases the rest, and fails with `Unavailable` and the node ids. The client does not repeat that error. A node that only the catalog cannot reach is asked through its peer link to close
the table, end its uploads and erase all the table's pages. Read leases were rejected: they depend on clocks, and stop no upload.

**Tests.** `partitioned_node_serves_purged_row`, `resumed_node_serves_purged_row` and `paused_node_uploads_purged_row`. `abandoned_purge_expires_later_versions` and
`test_interrupted_purge_is_repeated_and_returning_nodes_erase_their_disks` expected a report while a node was down, and now expect the error.

**Cost.** A purge needs every node, or its removal. A client of 2dfe3a81 gets the error only at its write timeout.
