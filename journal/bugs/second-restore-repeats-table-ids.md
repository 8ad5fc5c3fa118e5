# A second restore gives a lost commit's table id and version to another

**Found by:** a model that followed a lead from [the same bug in forced admissions](forced-admissions-repeat-table-ids.md).

**Symptom:** Under clocks 600 s behind the archive's, a restored cluster acknowledged a commit while the store refused its first archive object. After a second restore, a snapshot of that commit read the rows of a later one.

**Cause:** Under such clocks both restores derive the ids from the archive's metadata version.

**Fix:** The leader refuses commits with `Unavailable` until the restored cluster has an archive object. Reads and commands are still served, so a table that is declared in that interval can share its id with a later one. It has no version.

**Test:** The case `second_restore_reuses_table_ids`.

**Cost:** Commits wait for that object, as `pennon restore` itself already did.
