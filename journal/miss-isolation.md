# A miss delays only itself

All figures are from single runs on an 8-core VM that also ran the generator and the store. The full
`cold-tables.toml` saturates it, so most runs use half of its fetch and commit rates.

## The problem

`cold-tables.toml` failed 163,085 fetches, and its commit p99 was 20 s. Four things coupled misses to
everything else:

| Cause | Change |
|---|---|
| Disk hits and misses shared one limit on waiting rows, and a miss kept its cached rows in `replies` | A limit for misses. A small fetch waits for its extents before it reads any row |
| Merges that waited for the store filled the pool of commits | A pool for merges |
| A load reserved up to 8 MiB for 1 MiB of rows, throughout the store's latency, so a small node ran about four | A small file reserves its own size while it is read, and the decoding has another pool |
| A small file was read whole, cached as bytes, and decoded one extent for each miss | Its extents share one copy and are all decoded. A table of up to 16 MiB loads whole |

| `cold-tables.toml` | Failed fetches | Fetch p99 | Commit p99 |
|---|---|---|---|
| Before | 163,085 | Failed | 20,054 ms |
| These changes, and a smaller reserve for the catalog, but merges still in the pool of commits | 19,616 | Failed | 3,146 ms |
| With the changes to merges, eviction, commits and threads | 0 | 19.5 ms | 115 ms |
| The same at half the rates, with the new disk path | 0 | 6.9 ms | 100 ms |

The four changes were not measured one by one.

## Priorities and cancellation

| Option | Verdict |
|---|---|
| Queue inside the shared load, count its waiters and raise its priority when a fetch joins | Not built: it needs a second kind of wake-up, and a rule for a waiter that arrives during a cancellation |
| Cancel a load at any point once it has no waiter | Not built: with a store slower than the clients' timeout, nothing would ever be cached |
| **Wait for memory in the caller, and share the load only once it has that** | Chosen. Dropping the caller leaves the queue, and a shared load is never queued. Several fetches may queue for one extent; the later ones return their memory at once |

A limit on the count of misses was not enough. In a halved `bulk-edits.toml`, where 62% of fetches
must miss, 38,000 loads answered 2,600 fetches, and 50,000 timed out in the queue. A miss is now refused
while the first load in the queue has waited 500 ms. A lower limit would let one cold scan, whose 32 loads
can queue for one slow read, refuse all other misses.

The reply still waits for the insert into the cache. To answer first would need the fetch to hold
its rows, which is what made misses expensive.

## The cache's floor

Loads can take 9/64 of the budget and no more. Resident memory that nothing explains is still taken
from the cache without a limit, since a limit would let the process exceed `memory_bytes`. It was 13 to
55 MB on nodes of 430 to 580 MB.

About half of the background threads' time is page faults, because a small node returns freed memory at
once. With mimalloc's purge delay at 10 ms those threads took 1.05 cores instead of 1.78, but unexplained
memory rose from 48 to about 105 MB, a quarter of the RAM tier. The two runs also differed in routing. The delay stays 0.

## Small commits in half the RAM

`small-commits.toml` for 50 s, with 4,500 tables, 350,000 rows, 2,000 connections, 300 writers, 2,500 fetches/s,
1,500 commits/s and `cache.memory_bytes=620000000`. About half of the fetches miss in every row below. Each
row is one run, and stolen time moves the p99 of hits as much as the changes do.

| Variant | Failed | Hit p99, ms | Commit p99, ms | Store reads/s | Service cores | Stolen cores |
|---|---|---|---|---|---|---|
| Before | 98 | 47.1 | 244 | 4,866 | 5.53 | 0.19 |
| A: small files decoded directly | 0 | 30.9 | 176 | 7,334 | 4.69 | 0.20 |
| A, and no whole-table loads | 0 | 33.5 | 268 | 2,860 | 3.97 | 0.47 |
| B: A, and a table loads whole once in 60 s | 0 | 40.7 | 328 | 3,173 | 3.93 | 1.01 |
| B again | 0 | 10.2 | 124 | 3,118 | 3.89 | 0.18 |
| B, with a purge delay of 10 ms | 0 | 7.4 | 131 | 3,697 | 3.80 | 0.27 |
| B, background threads under `SCHED_IDLE` | 0 | 5.4 | 113 | 2,837 | 3.95 | 0.33 |
| **B, background threads under `SCHED_BATCH`** | 0 | 6.0 | 114 | 3,142 | 3.94 | 0.14 |

The last two had their policy set from outside the process. `SCHED_IDLE` was rejected because large
commits and index builds use the same threads, and would starve on a busy machine. The purge delay was
rejected again: it cost about 35 MB of cache, and 55% of fetches missed.

A load took about 0.55 ms of the background threads, with a flat profile. Decoding a small commit's
file without Lance's reader brought that to 0.26 ms. The decoder assumes the encoder's layout and checks
the result by encoding it again, which needs no second parser of Lance's metadata. A file with a null
still goes to Lance. Cheaper loads alone let whole-table loads read more: a miss caused up to seven loads, and
now causes two.

At the end of those runs, one node's 620 MB were:

| MB | Before | With `SCHED_BATCH` |
|---|---|---|
| Live entries of the cache | 284 | 329 |
| Unexplained | 90 | 62 |
| Indexes, histories and connections | 62 | 64 |
| Loads | 22 | 3 |

The rest is the base of 67 MB, the headroom of 39 MB, the other pools and the RAM tier's holes. Unexplained memory
starts at 30 to 50 MB and was highest, up to 131 MB, after bursts of loads. Its cause was not traced, so the cache
still has no floor against it. Only the number of background threads bounds the CPU time of misses. Fragments still grow,
from 24,000 to 60,000 in 50 s, and the full 180 s were not run.

With all three changes, the full `cold-tables.toml` failed no fetch and had a p99 of 14.1 ms, with 0.5% misses.
It missed the limit on the worst 10 s, at 16.6 ms. There was no paired run without them.

## The miss flag

Released clients check a reply's size exactly, so no byte can be added. The flag is the highest bit of
the placement epoch, and is cleared for clients of protocol version 1.

## Wide tables

Lance merges reads that are less than a block apart, across columns. With 64 KiB, each extent of a
500-column table read its whole 26 MiB file: 4.6 GB for a take of 100 rows. The block now shrinks with the
column count, and that take reads 181 MiB. It needs about 500 requests for each extent, and took 13 s on a
loaded machine. Reading each file once would be faster, but would read and cache 800 MB.

## Tenants

One tenant fetches 10 rows at a time while three processes of another run a batch job. Its p99:

| Batch job | Round robin by bytes | Also large replies on background threads, and a yield after each frame |
|---|---|---|
| 1,500 tasks of 10 rows | 4.5 ms | 5.8 ms |
| 48 tasks of 1,000 rows | 24.5 ms | 14.4 ms |
| 24 tasks of 20,000 rows | 90.9 ms | 24.2 ms |

The last missed the target of 15 ms. On an 8-core VM that also ran the batch job, the RPC threads were
runnable and waiting for a core about 40% of the time, because the large sends kept them busy. Connections
with large replies now move to threads of lower priority. The p99 with 1,000 and 20,000 rows:

| Variant | Runs |
|---|---|
| Before | 24.9 and 25.3 ms; 20.7 and 21.6 ms |
| `bulk` threads | 11.8 and 11.6 ms; 10.2 and 10.2 ms. But 3 to 6% of the quiet fetches were refused |
| Only one such thread | 7.1 and 10.5 ms, with refusals too. Rejected: it would cap a tenant whose fetches are all large |
| `bulk` threads, and a reserve of permits | 8.3 and 12.2 ms; 8.1 and 10.3 ms, with no refusal |

Two fetches of 20,000 rows had held all permits for waiting rows, so a small fetch that needed one failed.

A tenant is the namespace of the API key,
which a connection knows. The table's namespace would cost every fetch a lookup. A limit on a tenant's
bytes in flight was rejected, because its misses would then block its hits.

## Open

[small-tables.md](small-tables.md) and [row-loads.md](row-loads.md) have later work on these.

- With half of its cache and half of its rates, `cold-tables.toml` kept a commit p99 of 107 ms and failed no
  counted fetch. The p99 of hits, recovery window included, was 28 ms, and 19 ms with the refusal by delay and
  later changes elsewhere. Only the run with a purge delay, at 8.9 ms, was under the limit.
- `cold-large-tables.toml` did not recover in the 45 s after its shift, although commits kept a p99 of 102 ms.
  One node had six of the eight tables open and loaded 18,500 extents into a 950 MB disk, while another
  held 61 MB. In a later run, with the refusal by delay and newer placement, all three disks were full and it
  recovered in 15 s with no counted failure. It still fails: its p99 by 10 s was 22, 28, 12, 7 and 10 ms.
- On a 345 MB node under `small-commits.toml`, indexes and unexplained memory left the cache 12 MB.
