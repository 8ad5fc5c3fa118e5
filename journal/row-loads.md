# Misses in a cache that is smaller than the data in use

All figures are of `bulk-edits.toml` with `cache.ram_ratio=0.075` and `cache.disk_ratio=0.7`, on an 8-core VM that
also ran the generator and the store. Each is one run. Changes to the client, the simulator, the allocator and the planner landed
between the runs, so a row's gain is not always its step's alone.

## Problem

Half of the fetches failed, and hits had a p99 of 43 ms. The three disks hold 4.8 GB. The rows that some
version reads grow from 5.2 to about 7.5 GB, and popular rows are in every extent, so up to a third of the extents are
missing and no choice of victims helps much. With the popular rows in RAM, 2,000 to 5,000 of the 40,000 rows a second still miss.

| For 4,000 missing rows a second | Store requests | Bytes read | Bytes written to the disks |
|---|---|---|---|
| An extent for each | 16,000/s | 2.2 GB/s | 2.2 GB/s |
| A row for each, with one request a column | 16,000/s | 50 MB/s | None |
| A row for each, with the narrow columns cached | 8,000/s | 17 MB/s | 4% of the missing extents, once |

The store allows 22,000 reads a second. The nodes managed 500 extents a second, and each evicted one that was as useful.

## Steps

| Step | Failed | Hits' p99, ms | Commit p99, ms | Store reads/s | Store MB read | Cores for loads and merges |
|---|---|---|---|---|---|---|
| Before | 182,359 | 42.8 | 504 | 1,214 | 32,191 | 3.0 |
| Single rows, and 16 KiB of credit for extents with each | 84,470 | 43.5 | 1,663 | 9,403 | 10,485 | 3.4 |
| Narrow columns cached, a RAM queue for loaded rows, small HTTP buffers | 50,359 | 38.4 | 1,450 | 6,739 | 11,838 | 2.9 |
| Only changes elsewhere | 22,419 | 21.5 | 897 | 7,985 | 11,627 | 3.3 |
| Fewer extent loads while victims miss, and cold merges buffered in the cache | 12,088 | 12.4 | 762 | 6,229 | 2,954 | 2.7 |
| The same again | 1,703 | 13.4 | 762 | 6,610 | | 2.9 |
| Rows loaded on polled threads | 0 | 7.0 | 274 | 7,262 | 4,707 | 2.5 |
| The same with seed 12 | 0 | 6.9 | 246 | 6,738 | 4,725 | |

In the last two runs half of the fetches missed, with a median of 94 ms and a p99 of 274 and 432 ms.

The margin on 8 cores is small. Later runs:

| Run | Failed | Hits' p99, ms | Commit p99, ms | Note |
|---|---|---|---|---|
| Seed 13 | 7,682 | 8.6 | 387 | All on one node in the last 20 s. The planner had given it 23 of the 25 tables, and it loaded 2.2 times the rows of each other |
| 170 s, with the same bytes of cache | 2,362 | 10.2 | 365 | The latency of misses levelled off, and it ended with 1,231 fragments |
| A later build, with a window of 3 s for refaults | 43,247 | 20.5 | 1,704 | The generator's cost for a fetch was 35% higher, so the host was slower. Tables also moved 1.9 GB. The causes were not separated |

With its whole cache, the workload passed with seeds 11, 12 and 13, at a p99 of 4.0, 5.3 and 6.7 ms. A later build failed once, with
9,196 fetches refused in two stalls of the disk of 6 s each, and passed the next run at 9.5 ms. Its disk traffic was that of the passing runs, and
the idle disk later took 20 ms for a read. So I suspect the host, and did not prove it.

## When to load the extent

| Option | Verdict |
|---|---|
| Count the misses of each extent, and load it at the k-th | Not built. A small k loads everything at a high rate of fetches, and a large one never warms a table at a low rate |
| Compare that count with the idle time of the next victim | Not built. With equal popularity, the longest idle time among N extents is ln N mean intervals, so most candidates would pass |
| A token bucket: 16 KiB for each missing row, and 4 MiB/s | Needs no state for an extent, and favours those that miss most. But it exchanged 200 extents a second for no gain, and `cold-large-tables.toml` still missed 45 s after its preload |
| The same, with a penalty of two extents when an evicted one misses within 10 s | 55 extents a second. Warming stayed too slow, and a faster bucket would oscillate, because the penalties arrive a second after the loads |
| **Scale the bucket by the share of evicted extents that miss within 10 s** | Chosen. The share does not depend on the rate of loads. 90 extents a second here, and 16 times the credit when the victims are idle |

The window is now 3 s: with 10 s, a table that still had three fetches a second counted as in use, and slowed the warming of `cold-large-tables.toml`.
Uniform reads of data far larger than the cache evict extents that miss only after the window. A node then
spends the full credit, 64 MiB/s and 32 KiB a row, for no gain. That case was not run.

The two windows were then compared on half-size `bulk-edits.toml` at 9850c3a, one run each on seven 8-core VMs. The result
follows the host, which the generator's cost shows, far more than the window:

| Window | Failed fetches, of 360,000 | Hits' p99 (ms) | Generator's µs a fetch |
|---|---|---|---|
| 3 s | 8,973, 9,210, 18,927, 24,014, 27,677, 44,987, 131,143 | 9.7, 11.3, 12.3, 18.6, 15.2, 18.8, 30.1 | 107, 112, 119, 127, 131, 145, 208 |
| 10 s | 7,390, 4,674, 12,710, 12,717, 15,411, 29,828, 35,674 | 10.7, 9.9, 12.5, 13.1, 16.8, 22.9, 17.4 | 110, 111, 114, 116, 116, 129, 135 |

No run was free of failures, as two had been before the later changes to small tables and placement.

## What went wrong

- **Single rows alone only moved the limit.** I expected 0.5 ms for a row, and it took 1.2. Lance's reader takes 0.2 to 0.3 ms
  in a loop and 59 KB while it waits. A GET took 145 µs, a quarter of it for the signature. The profile was otherwise flat.
- **More cores made it dearer.** On 32 cores the background threads took 8.1 cores for the work that took 3.3 on 8, and 12,104
  fetches still failed. A row is a dozen short tasks, and each woke another worker. The load threads are those of small commits:
  single-threaded, filled one after another, and polled every 2 ms.
- **Cold merges did not finish.** A merge reads rows in the order of their ids, which is random in an upsert's file. With 5 MB of buffer, it read 2 MiB for a few
  rows, and its window of cached rows again each time. One node made 500 such reads and three merges in 100 s. A merge that discards eight times what
  it uses now loads its sources into the cache. Writing the output in file order was rejected: the catalog and the locator search an unsorted sequence linearly.
- **I suspected a leak in the row path**, because unexplained memory rose from 50 to 150 MB a node. 50,000 reads in a loop leaked nothing. It
  rises and falls with the loads in flight, at about twice their reservations, and is not traced further.
- **I suspected the disk.** A probe at real-time priority had a p99 of 1 to 4 ms beside 150 MB/s of writes, and under 4 ms beside 900 MB/s. A writer
  that adapts to the latency of reads was therefore not built.

## Not kept or not built

- `SCHED_IDLE` for the background threads took the hits' p99 from 38 to 19 ms and the commit p99 from 1,450 to 393 ms on the saturated
  machine. It would starve loads on a machine with other work, and they hold locks that hits need.
- Reading wide values at offsets that are cached beside the narrow columns would skip Lance's reader, and about halve a row's CPU time. It
  needs a second parser of Lance's page layouts.

## Limits

- Unexplained memory of 90 to 185 MB, merges and histories leave 20 to 200 MB of a 490 MB node to the RAM tier.
- A row that only RAM holds is lost at a restart, and is not copied to a peer. Each replica reads its own missing rows.
- Without a disk tier, a fetch of such a row takes the slower path.

## Earlier runs with half the cache

Full-size `bulk-edits.toml` on 32 cores, before the last changes to eviction and placement, failed while the hypervisor
stole 4.8 cores: 88,904 failed fetches, p99s of 88.6 ms for hits and 5,767 ms for commits, and 795 fetches a CPU-second.
