# After a recovery, a pinned take read another table of the same name

**Found by:** a model testing restores and forced admissions.

**Symptom:** The recovery loses the creation, overwrite or rename that gave a table its name. A REST `take` with that table's `version` and no `table_id` then returns the rows of the name's next table.

**Cause:** The archived record of former heads counted as complete, although it lacks the lost commits.

**Fix:** A recovery looks for evidence of a lost name. A creation leaves a directory whose id the archive lacks. After a rename, an undrop or a registration the leader writes the metadata
version and the table's head to `_pennon/last-name-change`. With such evidence, every name counts as having had the versions up to that head and a million for each step. The bound goes
into existing fields of the record. A forced admission that may have lost commits and keeps no table sets it without evidence, from cluster version 7 on.

| Rejected, on paper | Why |
|---|---|
| Refuse every pinned read by name after a recovery | The record is documented to outlast a restore, and `pinned_take_reads_next_table_after_restore` checks that |
| Archive before the reply | Too slow for 4,000 creations a second, and an archive can take seconds |
| A first version above the step for new tables | Lance creates only version 1, and a lost overwrite creates no table |

**Limits:** A change leaves no evidence if the store does not take its marker within 3 s, or its fence. Nor does a rename under the previous release, or one whose leader fails before
the reply. A catalog that the previous release has already restored is not repaired: a lost directory and that of a deregistered table look alike there, and a lost rename has left nothing.

**Test:** The case `pinned_take_reads_namesake_after_restore`.

**Cost:** A rename, an undrop and a registration wait for a GET and a PUT, which concurrent ones share. A recovery lists the table directories. The directory of a deregistered table that
is newer than all others also counts as evidence, once cleanup has removed its fence and the catalog has forgotten it.

## Faults of the first fix

Another model found both.

| Case | Cause | Fix |
|---|---|---|
| `complete_restore_refuses_pinned_reads` | The directory of any declared or just deregistered table counted as a lost creation, so every table needed `table_id` | A declared table bounds only its own name, and the ids of deregistered tables count as known |
| `forced_admission_misses_lost_rename` | During a slow recovery the planner marked nodes as unreachable, which raised the metadata version past the marker's | The planner starts after the recovery |
