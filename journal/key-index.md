# A key index that is larger than RAM

## Problem

The first index ([row-index.md](row-index.md)) held every key of a table in one map: 19 to 36 B a row,
or 14 GB for the 400 million rows of one production node.

- Past half of `memory_bytes` it was dropped each second and rebuilt by the next lookup.
- Each version older than `history_s` built its own. 20 readers of a 4-million-row table timed out.
- A restart cost 15 s for 20 million keys, and loading that many slowed an append from 1.4 s to 25.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A sorted run and a Bloom filter for each fragment | 100 million wide rows are 3,300 fragments, so a `get` of 10 keys probes 33,000 filters. A bulk append probes each filter for each key |
| Merged runs with full digests, as in an LSM tree | One evicted page must be rebuilt from the key columns of all merged fragments, and each merge rewrites 19 B a key |
| 8 B a key, verified against the row | An upsert would have to read the rows that it replaces, also cold ones and those of other shards |
| A routing table in RAM over per-fragment runs | Cannot be evicted, and is rebuilt after each restart |
| Exact runs, under directories that are pages too | Chosen |

A **run** holds the digests and offsets of 32,768 rows of one fragment. Its cache key is the key
column's file and field, so every version, node and process shares it. It is one extent: the cache's
shared loads and peer copies then work unchanged, and an eviction costs one small column read.

A **directory** maps 23 bits of a key's hash to one of up to 512 runs. It is only a filter, so it
survives the loss of its runs, and a missing page falls back to the runs. Directories merge like a
binary counter up to a size that the memory budget sets: 16 million keys at most.

The map in RAM stays, for small tables and for recent commits, with the same dependent loads at the
head and one fewer at a pinned version: its undo log became a side table that only a miss reads. Each
fragment is resident or paged. Paging is always correct, so it is the one answer to a bulk commit, a
changed key, a restart and memory pressure. Keys become resident again 256 at a time.

## What was wrong at first

- Accepting a run's hit if its row id is present is wrong: a Lance `update` can give that row another
  key. A hit counts only if the locator puts the row at exactly that offset.
- That check races with compaction, which moves rows while a probe waits for the disk. A lookup
  therefore probes again for the fragments that were added meanwhile.
- Building runs from a replayed delta's keys misaligns them if one of its fragments has been released.
  That would cache a wrong page, so the index refuses unless it holds all of them.
- With 7 million keys, 256 MiB and no disk, a write had squeezed the cache to 9 MB, and each `get` of
  one key rebuilt missing runs: 1,599 builds for 214 runs, and 1.6 s a `get`. A small lookup now
  searches the cached runs first, and a new directory page counts as hit once.
- An upsert of 4 million rows made 80 B of undo log for each. A commit that replaces over 131,072 rows
  now starts a new locator, and the old one serves the earlier versions.

## Results

`benchmarks/key_index.py`: UUID keys, one 2 GiB node with a disk tier, appends of a million rows, a
store with 40 to 90 ms of latency, and `history_s` of 10 or 20. Keys are uniformly random, and the
latency includes the Python client and a read barrier. Each column is one run on a 32-core machine
that other work shared. At a load of 100, a fetch from RAM had a p99 of 7 ms, so **the target of 5 ms
at 100 million rows is not shown**.

| Rows, and the machine's load average | 10 million, 15 | 10 million, about 100 | 100 million, 90 to 220 |
|---|---|---|---|
| Load | 22 s | 38 s | 498 s |
| An append in the first and the last tenth | 2.0 s, 2.2 s | 3.6 s, 5.1 s | 7.4 s, 4.5 s |
| `get` of 10 keys: p50, p99 | 1.1 ms, 2.9 ms | 1.7 ms, 8.5 ms | 2.5 ms, 8.0 ms |
| The same after a restart | 1.9 ms, 4.8 ms | 1.3 ms, 8.1 ms | 2.3 ms, 8.5 ms |
| From process start to the first answer, after SIGKILL | 0.34 s | 0.52 s | 0.50 s |
| The slowest of 20 readers of 20 old versions | 0.16 s | 0.21 s | 0.20 s |
| Peak RSS | 1,118 MiB | 1,123 MiB | 1,881 MiB |
| Index memory outside the cache, after the load | 3 MiB | 3 MiB | 13 MiB |

Before the catalog limited the history that it sends to a subscriber, the restart at 10 million rows
took 4.0 s: it received 392 MB of keys.

## Recent history

`small-commits.toml` at an eighth of its tables and commits, one run of each build, on each node:

| | Before | After |
|---|---|---|
| `pennon_index_bytes` | 85 to 89 MB | 32 to 36 MB |
| RSS outside the page cache | 204 to 208 MB | 170 to 178 MB |

The first row is an estimate whose formula changed too, and the second includes the rest of the
process. The changes were not measured one by one: encoded deltas, the immediate release of a compacted
source that no version reads, and one parsed schema for tables with equal definitions. With 2,000
tables of 32 rows, the RSS for each went from 27 KB to 19 KB, of which the node counts 10.

## 30 million narrow rows

`narrow-rows.toml` met its latency limits and failed for two other reasons. Single runs on an 8-core VM:

- **Each catalog node took 550 MB,** for the keys of the load in its history, log and snapshots. Dropping large deltas sooner
  would refuse writes with old base versions. Consecutive integer keys are now stored as runs, and the nodes took 13 to 40 MB.
  A bulk load with other keys still costs the catalog their size for minutes.
- **The preload took 132 s,** so the version that finished the load had left its retention when the first fetch pinned it.
  Each of 256 consecutive keys read a record of every directory. A lookup now tries the runs of three of its keys first.
  The preload then took 80 s. Three later builds took 122 to 151 s, for a reason that was not traced.

Of those three, two missed only the worst 10 s, at 15.2 ms, while the hypervisor stole 0.5 and 0.8 cores. The third failed 2,992
fetches: the planner had moved 13 GB, and only copies were evicted (see [placement.md](placement.md)). One of its nodes reached
944 MB of 490 before the measured period. The load of a single row now reserves a byte for each row of its fragment, for the
reader's chunk tables. That cause is inferred, and no run has tested the change.

## Not solved

- The locator is built from the whole table's metadata at a subscription and at a table-level commit,
  and takes 8 B a row once over 2% of the rows have been replaced. It cannot be evicted.
- Key pages are not in the store, so a table that no node has cached reads its whole key column once.
