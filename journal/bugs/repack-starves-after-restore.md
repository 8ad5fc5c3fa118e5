# After a restore, a large repack of columns lost every race with appends (partly fixed)

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`, which caused it.

**Symptom:** A repack of 500 MB beside an append every 200 ms failed with "Too many concurrent writers".

**Cause:** Each attempt of the commit compared the old and new values again, and an append took its version meanwhile.

**Fix:** A node remembers up to 1,024 repacks that passed, by table id and a hash of the schema and of each changed fragment's old and new files.
A retry with that hash reads no values.

**Still open:** Lance's backoff is a multiple of the first attempt's duration, which includes the comparison, and it stops retrying after 30 s.
On a busy machine, the repack landed in 0 of 4 runs before the fix, and in 4 of 6 with it.

**Test:** The case `repack_starves_beside_appends_after_restore`, an expected failure that depends on timing. No test fails reliably without the fix.

**Cost:** The first attempt on each node still makes the comparison, and can delay appends while it holds the commit lock.
