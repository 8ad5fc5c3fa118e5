# Two forced admissions from one backup assign the same table ids

**Found by:** a model testing forced admissions.

**Symptom:** With no archive between the two, a snapshot of a version that the second one lost read the later version of that number.

**Cause:** `replace_state` derives the ids from the archive's metadata version, and the catalog serves for one archive interval before it archives them.

**Fix:** A recovery that may have lost entries skips the table ids, archives, and only then finishes its epoch, so a leader that follows a crash does not serve early either. `FinishEpoch` is logged twice for that, first with the previous epoch. No format changed.

**Test:** The case `force_admit_twice_reuses_table_ids`. In two further runs the store refused the archive's PUT and the leader was killed: no cache node became ready until the PUT succeeded.

**Cost:** One more archive object before that recovery serves, so it waits while the store refuses the PUT. It already wrote to the store. A recovery with `--trust-disks` that keeps the table ids writes no object.
