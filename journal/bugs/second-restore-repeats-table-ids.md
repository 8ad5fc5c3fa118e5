# A second restore gives a lost commit's table id and version to another

**Found by:** a model that followed a lead from [the same bug in forced admissions](forced-admissions-repeat-table-ids.md).

**Symptom:** Under clocks 600 s behind the archive's, a restored cluster acknowledged a commit while the store refused its first archive object. After a second restore, a snapshot of that commit read the rows of a later one.

**Cause:** Under such clocks both restores derive the ids from the archive's metadata version.

**Fix:** The leader refuses commits with `Unavailable` until the restored cluster has an archive object. A model testing that fix registered a table in the interval, with the same result, so registrations and declarations are refused too.

**Test:** The cases `second_restore_reuses_table_ids` and `second_restore_reuses_registered_table_id`.

**Cost:** Commits wait for that object, as `pennon restore` itself already did.
