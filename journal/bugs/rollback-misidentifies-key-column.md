# A rollback declared the key on another column, or on none

**Found by:** a model testing random histories of registered tables, before a release.

**Symptom:** A rollback to a registered version made a dropped column the key. A rollback that undid one to a version without the key column left the table without a key.

**Cause:** Any shared data file counted as proof that field ids agree, but Lance reuses an id once no file holds it. And only the parent's key was considered.

**Fix:** A field id identifies a column only if a shared file holds it, in a rollback and in the former names that a registration records.
If the parent's key is not found, the rollback takes that of the last registered version, which is the fence while that is retained.

**Tests:** The cases `rollback_declares_key_on_other_column` and `second_rollback_removes_declared_key`, and `test_rollback_across_removed_versions_keeps_the_key_on_its_column`.

**Cost:** Up to two more catalog queries in such a rollback. A registration records no former name of a field that no file lists, so a file from before its rename is refused, as in 2dfe3a81.
