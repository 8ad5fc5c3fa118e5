# What follows a table's row count

## Method

`benchmarks/large_table.py` on 8 cores of a 32-core VM whose other cores were saturated, with the disk tiers in `/dev/shm` and builds without LTO.
Six cache nodes, 1,000 fetches and about 180 upserts a second, one run each. **No run had 500 million rows.**

| | 5 million | 50 million | 50 million, scattered keys | 5 million, [sequences](key-sequences.md) | 100 million, sequences |
|---|---|---|---|---|---|
| Cached bytes a row, both copies | | 78 | 78 | | 46 |
| Share of them in RAM | 0.77 | 0.16 | 0.11 | 0.85 | 0.36 |
| Disk reads of a fetch | 2.2 | 16.0 | 15.9 | 0.9 | 4.7 |
| CPU time of a request | 131 µs | 230 µs | 216 µs | 129 µs | 173 µs |
| CPU time of an upsert of 4 rows | 3.4 ms | 3.8 ms | 3.9 ms | 3.1 ms | 3.4 ms |
| A node's indexes and history | | 8 MiB | 6 MiB | | 10 MiB |
| The largest voter | | 53 MiB | 187 MiB | | 33 MiB |
| Until an empty node is ready, and a restarted one | | 4.5 s, 3.2 s | 2.6 s, 1.1 s | | 2.9 s, 1.2 s |
| Fetch p99: upserts, loss, refill, restart | | 7.3, 7.7, **219**, 10.0 ms | 5.8, 8.3, 13.1, 9.0 ms | | 6.2, 3.7, 9.0, 5.5 ms |
| The farthest node from the mean: disk, memory | | 10%, 16% | 12%, 11% | | 7%, **33%** |

A second run of the second column had 13.6 ms in its refill, and the 219 ms were not traced. The node at 33% is the writer, *below* the mean:
the load's buffers and staged rows evicted its pages, and uniform reads refill RAM slowly.

Two later runs with sequences shared 24 cores with other work, and had 7 B of `memory_bytes` for each row:

| Rows, fetches a second | Load, rows a second | Fetch p99 in the four phases | Request and commit against 5 million rows | Farthest node: disk, memory |
|---|---|---|---|---|
| 60 million, 1,000 | 2.6 million | 2.9, 2.3, 2.9, 3.2 ms | 1.04, 1.02 | 10%, 25% |
| 180 million, 2,000 | 6.0 million | 10.7, 9.6, 7.7, 14.3 ms | 1.03, 1.08 | 5%, **32%** |

Their large tables had 0.43 and 0.50 of their bytes in RAM, and the small ones 0.85. At 180 million rows the nodes' caches had filled unevenly, from 556 to 1,014 MiB.

The small table is on all six nodes too. In one run it kept one shard on two nodes, and an upsert took 1.7 ms against 3.3 ms:
**a commit's cost follows the number of the table's nodes.**

So an unedited table costs each node 0.1 B a row, and a request's cost follows its disk reads. Three things did follow the rows: the load, the keys
([key-sequences.md](key-sequences.md)) and the metadata of upserted rows ([range-merges.md](range-merges.md)).

## The load

40 million rows with ascending keys, in 8 concurrent appends of a million. Copying and encoding a row twice needs about 0.15 µs.

| Build | Rows a second | Cache nodes' CPU time for a row | Voters' |
|---|---|---|---|
| 1e19ebe2 | 0.99 million | 3,975 ns | 296 ns |
| f4bea511 | 3.9 million | 1,624 ns | 75 ns |
| 63459efa, with 100 million rows | 3.8 million | 1,021 ns | 41 ns |
| 63459efa, with 50 million scattered keys and nodes of 256 MiB | 0.75 million | 3,928 ns | 539 ns |

The changes of one build were not timed apart. The shares are of the first profile.

| Cause | Change |
|---|---|
| The arbiter compared each pair of bulk writes by a binary search for each key, three times, under its mutex: 16%, and serial. More concurrent appends made it worse | Bounds of integer keys first, else one merge, and only for the claims whose answer matters |
| Each appended key was looked up on the holder of its slice, which read every uncovered run: about 10% | The index keeps up to 128 ranges that contain all integer keys. It has them only if it has followed the table from empty |
| Runs and directories were built by comparison sorts: 9% | Counting sorts |
| The leader built a hash set of a write's keys if another had landed, on the sequencer, and received 8 B a key | A bulk append sends runs, and disjoint bounds need no set |
| The writer's removal of a distributed extent probed the RAM index for each of its rows: 3% | The probes are prefetched |

What remains is flat: no function has over 9%. One node still converts, encodes and distributes all rows of a table, on half its cores, and writes them to its own disk first.
Scattered keys read a record of each directory for each key, so their appends slow down once the directories exceed RAM, from 5 to 11 s in that run.
Their conflict check still runs on the sequencer if another commit lands during its preparation.

## Not built

| Design | Why not |
|---|---|
| A locator for each shard | The locator takes 0.06 B a row unedited. With range merges, it and the row ids take at most 4.3 B for a narrow row. For wide rows it can reach 8 B, which is 0.2% of one copy |
| Key runs in the store | Sequences need no run. For other keys it helps only after both holders of a slice are lost, which was not timed |
| Row ids and `created_at` outside the catalog | Voters took 300 to 600 MB for 3 billion loaded rows. Wide rows that are upserted still take about 3 B of row id and 2 B of `created_at` each |

Every node of a table still applies each of its deltas, and moves its locator for each merge. A restart replays the recent ones: see [range-merges.md](range-merges.md#results).

## 500 million rows at 8beb6684

On an otherwise idle 32-core EPYC VM, without link-time optimization. Latencies are p99s in ms, and no answer was wrong. One run of `benchmarks/large_table.py --rows 500000000 --disk-bytes-per-row 13`. The load took 81 s and made 57 shards.

| Phase | Fetch | Worst second | Commit |
|---|---|---|---|
| Fetches alone | 5.1 | 97.3 | |
| With upserts | 6.7 | 7.7 | 133 |
| A node's loss | 5.4 | 7.4 | 130 |
| Its refill, placed after 17.1 s | 7.8 | 14.3 | 138 |
| Its restart, ready after 2.1 s | 6.0 | 9.0 | 124 |

No fetch failed in these phases. Against 5 million rows, a request costs 1.07 times the CPU time and a commit 0.83 times, with 0.46 of the bytes in RAM against 0.81.
The run fails one check: before the loss one node had 1,184 MiB and the others 2,012 to 2,064, which is 37% from the mean (limit 25%).

One run of `large-table.toml` passes with no degraded second: fetches 6.2, commits 121 and 1,342 fetches a CPU-second.
Of two runs before `ec0e5fcd`, at 5.8 and 6.0, the second had failed with one degraded second before the event.

## The writer's RAM

The node at 37% was the writer. Staged rows of other nodes' shards had displaced its own, and were then removed. Nothing brought whole extents back, and single rows cannot fill RAM: its index has a slot for each KiB.
A restart leaves the same state.

| Option | Verdict |
|---|---|
| Stage a bulk load on the disk alone | Not built. It does not help after a restart, and the distribution would read each row back |
| A job that walks the node's shards | Not built. It would not know which extents are read |
| **A read of a narrow row copies its extent into unused RAM, in the background** | Chosen |

One run at 1f71a103 on an idle machine, with `--phase-s 10`. The host was faster than in the run above, and the disk's read path had changed too.

| Phase | Fetch p99, ms | Worst second | Commit p99 | RAM of the nodes, MiB |
|---|---|---|---|---|
| Fetches alone | 3.8 | 7.3 | | |
| With upserts | 3.9 | 5.0 | 114 | 1,698, and 2,013 to 2,044 |
| A node's loss | 3.6 | 7.1 | 127 | |
| Its refill | 5.8 | 8.5 | 124 | 1,685, and 2,033 to 2,085 |
| Its restart, ready after 1.8 s | 4.8 | 8.9 | 120 | |

The writer stays lower, since the copies stop at 80% of the tier. A request took 141 µs with 0.6 disk reads, which is **1.77 times** the small table's. That table has 87% of its bytes in RAM against 53%,
so the ratio compares disk reads with hits. It was 1.07 before, presumably because the small table then read the disk too.

## Scattered keys

The workloads' keys are consecutive, so they are [computed](key-sequences.md), and `narrow-rows.toml` paged none. `data.scattered_keys` restores that case.
Its variant then keeps its latency, at a p99 of 5.6 ms against 5.1, with 2.6 RPC cores against 1.4 and three times the disk reads. It exceeds its RAM by a third.
In a run of 16 million rows each voter took 350 to 410 MB after the load, which is the likely excess: every loaded key passes through the log.
