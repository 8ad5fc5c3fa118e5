# A full cache evicted fetched rows and kept rows that no fetch read

Found by a model running `hot-table-writers.toml` on two releases in turn.

## Symptom

The fetch p99 was 6.5 ms at 8f4e5eb and 88 to 99 ms at 16d2364. In a traced run of 16d2364, 2.8% of the fetches
missed, all in the last 20 s.

## Cause

The table outgrows its primary's cache after 30 s, but a quarter of it is appended rows that no fetch reads again.
Eviction could not tell those apart. Each merge builds its output's key runs from the cached rows, through the
lookup that fetches use, so every new extent got the highest hit count. Pruning meanwhile inserts the most fetched
extents again, with a count of 0, and they were evicted first.

Key runs have counted hits since ceb1906, which predates 8f4e5eb, so **no single commit is at fault**. Later commits
exposed it in steps. Three runs each, four commits at a time on an idle 32-core machine, at `opt-level` 2 without LTO:

| Commit, in order | Runs that pass | Misses, % |
|---|---|---|
| 3b0dc79 (before 442a545), ef96ec6 (after it) | 3, 3 | 0.9 to 1.6, which did not reach the p99, and were not traced |
| bcedf7f, 657e75c | 3, 2 | 0.02 to 0.08 |
| 915c1a2, dae9ff6 | 0, 2 | 0.15 to 0.34 |
| 31d92fc, 83e6ab5 | 0, 0 | 0.3 to 4.2 |

That clears 442a545, 4860ce6, dae9ff6 and 83e6ab5 as the start. The first step is in 657e75c..915c1a2. From reading, it is
2dffe92, which puts merged and pruned extents in the queue `Main`. The second is in dae9ff6..31d92fc. Neither range was bisected.

## Fix

`read_keys_in_memory` uses `PageCache::peek_records`, which counts no hit. No threshold changed.

## Test

`fetched_extent_outlasts_one_that_only_a_key_run_has_read`. Without the fix it failed 96 of 100 runs, and with it none.
Its first form also passed without the fix, presumably because the key run that it loaded was cached already.

## Cost

None was measured: see [runs-after-fixes.md](../runs-after-fixes.md).

## Not changed

The planner sizes a table by its files, deleted rows included, although the cache prunes those. About 40 s into the
workload it drops the table's other copies, whose live rows would still fit. The primary alone keeps the limits.
