# Sustained misses stalled a small node, and took it over its memory

**Found.** A model found it while it tested [another fix](overloaded-shard-causes-loads.md). On nodes of 300 MiB whose disks were too
small, fetches timed out, commits took 10 s, key directories were lost, and the peak RSS reached 381 MiB.

| Cause | Fix | Test |
|---|---|---|
| The key run of a merged fragment loaded its rows as a prefetch, which yields to every miss. Lookups that joined the run's load waited with it, for up to 10 s | Those rows load with the priority of a miss | `lookup_that_joins_the_prefetch_of_a_key_run_does_not_wait_for_misses_to_end` |
| A directory counted as hit once a second. When all extents are hit often, one eviction takes several passes over the queue, and the second evicted the directory | The disk skips a directory for 10 s after each refresh, unless its queue has nothing else | `protected_extent_outlasts_those_that_are_read_and_cannot_block_the_tier` |
| Up to 209 MB were unexplained, which left the cache nothing to give up. Part of that was in the pages that mimalloc keeps for each thread | Under 512 MiB, a thread keeps no full page, reclaims none on a free, and collects 50 times as often | Only the runs below |

**Results.** The settings are those of the case below, with 6 million rows and 25 s. One run each, on 32 cores that other work shared.

| Build | Load average | Answered a second | Timeouts | Hits' p99, ms | Commit p99, ms | Lost directories | Peak RSS of each node, MiB |
|---|---|---|---|---|---|---|---|
| Before | 34 | 2,780 | 4,901 | 477 | 3,326 | 3 | 284, 312, 316 |
| Before, with 4 workers and 128 store requests | 70 | 1,536 | 6,102 | 918 | 10,093 | 7 | 294, 286, 396 |
| Only the allocator's options | 70 | 1,932 | 6,606 | 836 | 2,687 | 4 | 283, 308, 282 |
| All fixes | 19 | 4,480 | 1,341 | 12 | 121 | 0 | 285, 364, 286 |
| All fixes | 65 | 4,168 | 711 | 28 | 124 | 0 | 288, 280, 285 |

**What failed.** Fewer threads and connections, in the second row, did not lower the peak.

**Cost.** Such a node takes mimalloc's slow path more often, which is not measured by itself. A node without a disk tier still
gives a directory only one hit a second.

**Open.** `cases/cache/sustained_misses_time_out.py` shows the first, and checks the second.

- Up to 1% of the fetches time out instead of being refused.
- In one run, the least loaded node rose to 364 MiB and fell again between two samples, 4 s apart. It was not traced. A guess from
  reading: a key run, or an extent from a peer, releases its reservation before it waits for the disk's writer. Both now count as
  tracked memory until they are dropped. No test shows that this was the cause.
- The cache's only floor is eight segments. With 130 MB unexplained, it had 17 MB. A higher floor would exceed `memory_bytes`.

**A second attempt at the timeouts failed.** A trace on a busy machine showed three causes. Admission sees only how long the first load has queued,
so it admitted fetches behind 300 to 1,000 loads. A key lookup waits for its run before admission. And the node keeps working for a client that has timed out,
because a request has no deadline. In some runs the nodes answered under 200 misses in 15 s, at under 900 reads of the store a second. Presumably the pool `loads`,
of 18 MB, then held only whole extents.

The attempt refused a fetch whose first load had not started after 500 ms, while the node refused new misses. Each pair of runs was simultaneous, at a load average of 70 to 110:

| Offered fetches a second | Timeouts without it | With it |
|---|---|---|
| 6,000 | 1,373 | 6,153 |
| 2,000 | 953 | 1,855 |
| 4,000, with a store latency of 80 to 130 ms | 1,339 and 4,057 | 2,579 and 2,439 |

No gain showed, so it was removed. A variant that also refused fetches with started loads had 570 timeouts against 4,153, but answered 504 misses against 4,174.

**A third attempt failed too.** While loads queued, credit paid for at most half the size of `loads` in extents each second. In two simultaneous pairs
of runs of the case, at a load average of 85 to 110, there were 1,205 and 4,046 timeouts without it, and 1,530 and 4,427 with it. It was removed.
In the first pair the nodes answered under 40 misses, so such a machine may hide a gain. Not tried: sending the client's timeout with the fetch,
and counting the wait for key runs in admission.

**`bulk-edits.toml` with half the cache** ran once, with 400,000 rows, 1,000 fetches/s and 3 commits/s for 60 s, at a load average of 70. It answered 972 fetches a second
and every commit. With the warm-up, 1,199 misses were refused although the store throttled nothing, and 951 fetches timed out. The failures came in bursts, with 35 s between two of them.
No fetch had the refusal of a hit, and the disks filled to 1,560 of 1,577 MB.

**Two causes of those refusals are [fixed](optional-extents-refuse-misses.md).** A node still refuses below the store's rate limit once the loads of single rows fill `loads`,
and fetches still time out when its threads lack CPU time.

**A fourth attempt at the timeouts failed.** Admission scaled the first load's wait by the growth of the queue behind it. Scaled-down `bulk-edits.toml` had 8,190 timeouts with it and 8,017 without,
at a load average of 140. A single node that only memory limited had one late answer either way. It was removed.

**Leads.** A fetch can join a replica's prefetch that waits for memory on the primary: read, but not reproduced. Two others are [fixed](waits-for-memory.md).
