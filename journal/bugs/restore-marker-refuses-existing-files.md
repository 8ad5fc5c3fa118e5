# After a restore, a table with an old index refused every Lance edit

**Found by:** a model testing the fix in `prepared-transaction-outlives-restore.md`, which caused it.

**Symptom:** With an index of pylance 1, each delete, update and index build of pylance 15 had "a file from before the catalog was restored".

**Cause:** Lance 15 fills in the file list of such an index at every commit. The server took each file that it asked the store about for a new one.

**Fix:** The check ignores the data files, deletion files and index directories of the commit's base version, and its error names the file.
An edit that adds an old file which only an earlier version has is still refused. Lance's `restore` is no edit, and lands.

**Tests:** The cases `restore_refuses_edits_of_table_with_old_index` and, for an unchanged deletion file in `table.commit`, `restore_refuses_new_fragment_delete`.

**Cost:** An append can also cause a node's one request for the marker of a table.
