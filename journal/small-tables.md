# Small tables in a cache that is too small

All figures are single runs on an 8-core VM that also ran the generator and the store, with the store's objects in
RAM, unless stated. Other changes landed between the builds. [row-loads.md](row-loads.md) covers large tables.

## Half of the cache of `cold-tables.toml`

Every miss loaded its table of 3 MB, which evicted one that was as useful. The nodes wrote about 350 MB/s to the disk,
and hits waited for it.

| Build, at the full rates | Hits' p99 | Misses | Disk writes | Cores of the loads |
|---|---|---|---|---|
| Before, with the store on the same disk | 324 ms | 1.7%, and 7% failed | 44 GB | 2.4 |
| Freed memory purged on demand (not kept, see [resident-memory.md](resident-memory.md)) | 168 ms | 1.7%, and 2% failed | 47 GB | 1.35 |
| Table loads need credit, loads leave the RPC threads, pooled blocks | 31 ms | 1.3%, and 1% failed | 25 GB | 1.3 |
| Protected table loads, load threads | 15.7 ms | 1.1%, and 1% failed | 30 GB | 1.2 |

The writes include about 15 GB for the load and the preload. Nearly all failures are in the recovery window. Five to seven of the eight cores
are busy at these rates. At half the rates, with protected table loads, hits had a p99 of 9.3 ms and the workload passed.

| Option for a miss without credit | Verdict |
|---|---|
| Load the table at its second or third recent miss | Not built: under uniform popularity every table qualifies, and nothing bounds the writes |
| Read single rows, as for a large table | Not built: 10 rows take 20 to 40 requests and several round trips |
| Credit for each missing row | Rejected on paper: refused misses earn it too, so under overload it limits nothing |
| **Read each file whole, cache the rows, and earn a quarter of the cost** | Chosen. It does not reduce the bytes from the store |

The first version made the whole `cold-tables.toml` fail, with 44 ms in one window and a burst of 2,800 reads a second.
I suspected two causes and changed both, and the next run passed at 10.6 ms. Probation lasted two seconds, so it evicted
the unread part of a table load, and the output of a merge before its switch. And small tables spent all credit before a
large one could afford an extent.

## Half of the RAM of `small-commits.toml`

On 32 cores, hits kept a p99 of 9 ms and commits one of 113 ms, but 74% of the fetches failed and the catalog exceeded
the RAM budget. The loop was:

1. Loaded rows evicted the rows of small commits within seconds, long before their merge.
2. Merges then needed the store, where misses starved them, and held the memory of all other merges.
3. 540,000 fragments remained. Their metadata left the cache 160 MB of 1,180, and each recent row cost a request.

A quarter of it reproduces that: a quarter of the tables, rows, rates and store's read limit, 400 MB a node, 150 s.

| Build | Fetches answered of 10,007/s | Timeouts | Hits' p99 | Misses' p50 | Fragments | Service cores |
|---|---|---|---|---|---|---|
| Credit, and small commits in the main queue | 2,595 | 158,143 | 9.0 ms | 553 ms | 113,029 | 4.5 |
| The five changes below | 8,743 | 7 | 14.4 ms | 117 ms | 27,206 | 5.1 |
| And load threads, with their own connections | 8,055 | 40 | 11.5 ms | 163 ms | 28,242 | 4.7 |

- Small commits have their own eviction queue, and merge at half the age in a full cache, 48 merges at a time.
- Cold merges hold a limited part of the memory for merges.
- A loaded row is promoted only by a second fetch.
- A long queue admits the misses that need the fewest reads, and refuses others early.
- The pool of large blocks wastes at most a quarter.

They were not measured one by one. The last row trades cache for CPU time: more threads left 18 MB more unexplained.
In all three the store's read limit is reached, so some misses must fail.

An eighth of the fetches and a third of the commits, with 620 MB a node and no limit reached, shows the credit by itself:

| 60 s | Failed | Hits' p99 | Misses | Store reads/s |
|---|---|---|---|---|
| Before, under a heap profiler | 7,246 | 41 ms | 60% | 7,039 |
| Credit, loads off the RPC threads, smaller connection buffers | 0 | 7.6 ms | 41% | 4,670 |

## Open

- The last build was run once on a host that was slower: the change feed took 0.26 cores where it had taken 0.14. The whole
  `cold-tables.toml` failed, with a p99 of 23.7 ms and 0.7% misses. Half of it collapsed, with 1.05 cores stolen: 36% of the
  counted fetches failed, and hits had a p99 of 868 ms. I did not separate the host from the last changes. Loads have low
  priority, so on a saturated machine popular tables may never return.
- 3,000 tables of 3,000 rows of 170 bytes, with `ram_ratio=0.5` and 10,000 fetches/s, failed half of the fetches with
  all cores busy. Resident keys and indexes took 140 MB of a 540 MB node, unexplained memory 200 MB, and the cache 11 MB.
  The keys of tables whose rows are not cached should leave RAM. It was not run again after the five changes.
- Whole files cost bandwidth: the quarter of `small-commits.toml` read 730 MB/s for 3,300 misses a second.
