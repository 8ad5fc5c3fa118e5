# An overloaded disk turned hits into loads

**Found.** A model testing the cache found that `narrow-rows.toml` answered 964 of 4,000 fetches a second with
`read.row_skew=0.65`, `write.rate=500`, `cache.ram_ratio=0.06` and `cache.disk_ratio=1.5`. A fetch reads the disk
tens of times there, and the disk was saturated: 60,000 reads a second, where fio reached 51,000 on the same busy machine.

**Causes and fixes.** Each made a fetch dearer as the load rose.

| Cause | Fix | Test |
|---|---|---|
| A node whose request an overloaded shard or replica refused loaded the rows itself. That cost the other node a whole extent for each row, and evicted the node's own rows: 1,200 misses a second, on data that fit | The refusal is the answer, unless the fetch is a scan | `node_does_not_load_the_rows_that_their_replicas_refused` |
| Each shard admitted its part of a fetch separately, after the first node had paid for the key lookup | The disk's limit does not apply to a shard's request | Only the runs below |
| One fast read, as of a ring with little to do, lifted the limit on the disk's queue to 4,096. Hits took 300 to 550 ms, and thousands timed out | The limit stays until the mean read is fast | `fast_reads_of_an_idle_ring_do_not_lift_the_limit` |
| The disk evicted key directories that were in use, since it learns of a hit in RAM only when RAM evicts. A lookup then reads every run | A directory starts as protected, and counts as hit each second while its table is active | `directory_of_an_active_table_outlasts_rows` |
| The RAM tier had shrunk to 12 MB | [heap-huge-pages.md](heap-huge-pages.md) | |
| Loads queued although their pool was empty | [memory-queue-convoy.md](memory-queue-convoy.md) | |

The limit also fell after 100 ms of slow reads, so a short stall of the device failed fetches that the queue could hold. In
`disk-tier.toml` at 4,000 fetches a second, 1,161 failed within one second of a node's return, while no hit took over 243 ms. It now
falls after 400 ms, as that of an RPC thread does. `only_sustained_delay_limits_the_queue` has the new duration.

**Results.** One run each, on 32 cores that other work shared, so the load average matters as much as the build.

| Rows | Build | Load average | Answered a second | Timeouts | Hits' p50, ms | Commit p99, ms | Reads of the device a second |
|---|---|---|---|---|---|---|---|
| 12 million, 25 s | Before, with a heap profiler | 110 | 933 | 8,057 | 293 | 516 | 60,000 |
| | The first three fixes, and no huge pages | 30 | 3,814 | 233 | 8 | 326 | 53,000 |
| 30 million | Before | 180 | 359 | 12,869 | 557 | 1,925 | 35,000 |
| | All fixes | 50 | 1,988 | 4,320 | 34 | 406 | 85,000 |

With 30 million rows an answered fetch takes about 42 reads, so 4,000 a second exceed this disk.

**Cost.** A small fetch that reaches the wrong node now fails with `Overloaded` while all its replicas refuse it. At the start of an
overload, reads queue for 300 ms longer.
