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

## Fix

`read_keys_in_memory` uses `PageCache::peek_records`, which counts no hit. No threshold changed.

## Test

`fetched_extent_outlasts_one_that_only_a_key_run_has_read`, and the workload.

## Cost

None was measured.
