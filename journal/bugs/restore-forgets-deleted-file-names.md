# A restore or a new registration forgets the deleted file names (open)

**Found by:** a model testing restores.

**Symptom:** A commit reuses a name that cleanup deleted before. A Lance session that has read the deleted file returns its values. The manual asks for a new session after
both operations, and `to_lance()` starts one.

**Cause:** The record is only in the catalog's state, and an imported table starts with an empty one.

| Considered, not built | Why |
|---|---|
| The record in each trailer | Up to 6 MB for each table, in every directory object |
| The record as blocks of the archive | It needs a new block type with its own cleanup and purge rules. Deletions would have to wait for its archive, and a registration has no archive |
| Refuse chosen names in such tables | They are documented to work |

**Test:** The case `restore_forgets_deleted_file_names`, expected to fail.
