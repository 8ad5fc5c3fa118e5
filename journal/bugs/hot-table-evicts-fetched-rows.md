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

## The margin

504b1b1 failed a run on a nearly idle machine in the same way: 2.1% misses, all in the last 12 s. That run was not traced. In later traces
the primary's capacity was 3.1 to 3.3 GB, as at 16d2364, and by calculation the extents that fetches read take up to 2.9 GB. Three
things used up that margin:

| Cause | Change | Test |
|---|---|---|
| Up to a sixth of a fragment, here 360 MB, was expired rows while live ones were evicted | It is pruned at a twelfth, which doubles the copying in RAM | `fragment_is_prunable_once_a_twelfth_of_its_rows_have_expired` |
| A pruned extent lost its hits | It keeps them | `replaced_extent_keeps_its_hits` |
| Stalled readers made the tier [evict far too much](held-records-empty-the-cache.md) | It waits for them | See there |

With `memory_bytes` cut by 3%, four alternating runs on a busy machine had 0.106, 0.013, 0 and 0.012% misses before, and 0.040, 0, 0 and 0% after.
None had the collapse, so they do not show that it is gone. One source of misses is left: extents that the preload read
from the store enter as a scan's, and the first eviction moves them twice and drops them despite their hits (46 and 63 misses in two runs).

## Not changed

The planner sizes a table by its files, deleted rows included, although the cache prunes those. About 40 s into the
workload it drops the table's other copies, whose live rows would still fit. The primary alone keeps the limits.
