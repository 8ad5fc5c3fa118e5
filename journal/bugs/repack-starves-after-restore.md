# After a restore, a large repack of columns lost every race with appends

**Found by:** a model testing the fix in `compaction-plan-outlives-restore.md`, which caused it.

**Symptom:** A repack of 500 MB beside an append every 200 ms failed with "Too many concurrent writers".

**Cause:** Each attempt of the commit compared the old and new values again, and an append took its version meanwhile.

**Fix:** A node remembers up to 32,768 verified ranges of rows, by table id and a hash of the schema and of the fragment's old and new files.
That alone landed 4 of 6 runs: Lance's backoff is a multiple of its first attempt's duration, and it gives up if an attempt fails after 30 s.

So the gateway now reports the lost race as soon as the version is taken, and the comparison continues. The listing of the next
attempt waits for it, before it asks for the commit lock. Lance's timeout does not interrupt an attempt, and this one reads no values.
Ranges are also compared concurrently.

**Tests:** The cases `repack_starves_beside_appends_after_restore` and `slow_repack_comparison_outlasts_retries`, whose comparison takes about 40 s.

**Cost:** The first attempt holds the commit lock for its 2 s. A comparison that reaches its limit of 100 s beside writers is still
reported as "Too many concurrent writers", as one of 500 MB was on nodes of 200 MiB, with a store latency of 200 to 250 ms and a busy machine.

**Superseded:** The comparison of values is removed, since [a recovery no longer reuses version numbers](../version-gaps.md).
