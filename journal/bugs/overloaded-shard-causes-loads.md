# An overloaded disk turned hits into loads

**Found.** A model testing the cache found that `narrow-rows.toml` answered 964 of 4,000 fetches a second with
`read.row_skew=0.65`, `write.rate=500`, `cache.ram_ratio=0.06` and `cache.disk_ratio=1.5`. A fetch reads the disk
tens of times there, and the disk was saturated: 60,000 reads a second, where fio reached 51,000 on the same busy machine.

**Causes and fixes.** Each made a fetch dearer as the load rose.

| Cause | Fix | Test |
|---|---|---|
| A node whose request an overloaded shard or replica refused loaded the rows itself. That cost the other node a whole extent for each row, and evicted the node's own rows: 1,200 misses a second, on data that fit | The refusal is the answer, unless the fetch is a scan | `node_does_not_load_the_rows_that_their_replicas_refused` |
| Each shard admitted its part of a fetch separately, after the first node had paid for the key lookup | The disk's limit does not apply to a shard's request | `overloaded_disk_refuses_the_fetch_of_a_client_but_not_that_of_a_shard` |
| One fast read, as of a ring with little to do, lifted the limit on the disk's queue to 4,096. Hits took 300 to 550 ms, and thousands timed out | The limit stays until the mean read is fast | `fast_reads_of_an_idle_ring_do_not_lift_the_limit` |
| The disk evicted key directories that were in use, since it learns of a hit in RAM only when RAM evicts. A lookup then reads every run | A directory starts as protected, and counts as hit each second while its table is active | `directory_of_an_active_table_outlasts_rows` |
| The pages of a merge with an evicted source were loaded as a prefetch, which waited 10 s behind the misses. All merges of the table waited for that, and fragments grew from 2,800 to 17,800 in a minute | Such a load of up to 4 MiB has the priority of a miss. A larger one is skipped while misses queue | `compaction_of_partly_cached_rows_does_not_wait_for_misses_to_end` |
| The RAM tier had shrunk to 12 MB | [heap-huge-pages.md](heap-huge-pages.md) | |
| Loads queued although their pool was empty | [memory-queue-convoy.md](memory-queue-convoy.md) | |

The limit also fell after 100 ms of slow reads, so a short stall of the device failed fetches that the queue could hold. In
`disk-tier.toml` at 4,000 fetches a second, 1,161 failed within one second of a node's return, while no hit took over 243 ms. It now
falls after 400 ms, as that of an RPC thread does. `only_sustained_delay_limits_the_queue` has the new duration. The next such run failed none, but on a
quieter machine. Neither run refused a fetch at the loss itself, which the first report had.

**Results.** One run each, on 32 cores that other work shared, so the load average matters as much as the build.

| Rows | Build | Load average | Answered a second | Timeouts | Hits' p50, ms | Commit p99, ms | Reads of the device a second |
|---|---|---|---|---|---|---|---|
| 12 million, 25 s | Before, with a heap profiler | 110 | 933 | 8,057 | 293 | 516 | 60,000 |
| | The first three fixes, and no huge pages | 30 | 3,814 | 233 | 8 | 326 | 53,000 |
| 30 million | Before | 180 | 359 | 12,869 | 557 | 1,925 | 35,000 |
| | All fixes but that of merges | 50 | 1,988 | 4,320 | 34 | 406 | 85,000 |

With 30 million rows an answered fetch takes about 42 reads, so 4,000 a second exceed this disk.

With 12 million rows and `cache.disk_ratio=3`, the rate went from 2,000 to 10,000 fetches a second for 35 s. The nodes answered 4,400 to 8,800 of them,
as the device gave 50,000 to 98,000 reads. None timed out, the commit p99 was 272 ms, and the fetch p99 was 4 ms a second after the end.
`bench capacity` needs an idle machine and was not run, so the share of the capacity is not measured.

With `cache.disk_ratio=1.15` and 6,000 fetches a second for 25 s, fragments went from 882 to 5,855 without the fix of merges, and from 968 to 805 with it.

**Left for [a later fix](small-node-under-misses.md).** In that last run 6,645 fetches still timed out instead of being refused, two nodes [exceeded their memory](heap-huge-pages.md), and one lost
two directories, for a reason that was not traced. It answered 1,800 to 3,100 fetches a second, and 1,900 to 2,000 of 2,000 afterwards.

**A new bug.** A model testing the first fix cut one node from the store. Its loads queued, so the healthy nodes passed its refusals on for as
long as that lasted (`store_partition_of_primary_refuses_reads`). A node whose reads have had no answer for a second now tells a peer `Unavailable`,
and the peer loads the rows.

**What failed.** 32 more threads for small background reads did not keep the merges going: they waited for memory, not for the disk.

**Cost.** A small fetch that reaches the wrong node now fails with `Overloaded` while all its replicas refuse it. At the start of an
overload, reads queue for 300 ms longer.

**Later runs**, scaled down, without a warm-up, and at a load average of 80 to 110. No commit failed and the store throttled nothing.

| Workload | Offered fetches a second | Answered | Errors |
|---|---|---|---|
| The settings above, with 6 million rows | 2,010 | 1,997 | 271 `Overloaded` and 47 timeouts, nearly all in the first two seconds |
| `small-commits.toml` with 1,500 tables, a quarter of the rows and `ram_ratio=0.75` | 2,992 | 2,992 | None |
| The same with `ram_ratio=0.5` | 2,992 | 2,868 | 2,252 `Overloaded` and 842 timeouts |

The bench shows the first message of each kind of error, which was that of a miss. So small nodes still refuse misses far below the store's
rate limit: see [small-node-under-misses.md](small-node-under-misses.md).
