# Two forced admissions from one backup assign the same table ids (open)

**Found by:** a model testing forced admissions.

**Symptom:** With no archive between the two, a snapshot of a version that the second one lost read the later version of that number.

**Cause:** `replace_state` derives the ids from the archive's metadata version, and the catalog serves for one archive interval before it archives them.

**Tried:** Nothing yet. Archiving before serving should fix it.

**Test:** The case `force_admit_twice_reuses_table_ids`, an expected failure.
