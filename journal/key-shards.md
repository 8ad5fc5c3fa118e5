# Key shards

## Problem

[Shards](shard-function.md) divided a table's rows, and left three things whole or wrongly sized.

- All key pages were on the replicas of shard 0: 15 B a row, or 7.5 GB for 500 million rows, beside 3.3 GB of rows on each of six nodes.
- A directory had at most 16 million keys, so each key of such a table read a record of 30 directories.
- The planner took a table's size from its files. A row of two integers takes a few bytes there and 35 in the cache, so a node
  was full long before the table's first split.

## How keys are partitioned

These were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Runs stay with their rows, and only directories are partitioned | The second hop needs the run's name, and a write needs two hops before its commit |
| Key pages are spread by their extent keys, and one node reads them remotely | Two more hops between nodes for each `get`, and all directories must be equal on all nodes |
| A map from key to row id, with no runs | A Lance `update` gives a row another key, which would invalidate all of it |
| A node keeps some buckets of each run, as with rows | A directory of one partition reads a piece of each of 15,000 runs, and each move rewrites all of them |
| Rendezvous hashing of partitions over the table's nodes | It needs its own warming, zones and balance |
| **64 slices of the hash, each with a reserved row id** | A key shard is an ordinary shard, so the planner places, warms and copies it with no new code |

A sliced run has one slice of the keys of up to 2^20 rows, so 500 million rows have about 500 runs for each slice, and one directory could
cover them. Neither page depends on the shard map. A node that lacks a slice asks its holder at the same version, and never builds it:
that would read the whole key column because one peer was slow.

At first key shards moved only for the balance of bytes. They start on two nodes and are halved in place, so six nodes had 12, 4, 4, 0, 4 and 8
of their copies, and of the lookups. They are now spread by their number, and the same load of 25 million rows gave 5, 5, 5, 5, 6 and 6.

A `get` now has two rounds of requests, and a third at `latest`, whose first request fixes the version.

## Fewer reads for each key

| Change | Effect, by counting |
|---|---|
| A merge of directories absorbs those of up to 3 times its keys, from 4 runs on. It was 1.5 times, from 8 | About half as many directories and uncovered runs |
| A directory keeps its lowest and highest integer key | With ascending keys, a present key reads one directory and an appended key none. Other keys gain nothing |
| A directory names up to 16,384 runs, with fewer bits of the hash | A table of wide rows has small runs, and no longer needs a directory for each 512 |
| The merges of small commits stay resident, up to 8,192 rows | Each used to page its output. That would now be 64 runs of two keys, and a new plan for the lookups, several times a second |

None of these was timed by itself.

## Sizes

Nodes sample 64 cached rows of a large table whenever its files have changed by an eighth, and report the ratio of cached bytes
to file bytes, for rows and for keys. Shards are sized by the median node and not the smallest, whose capacity dips with each burst of writes.

## Bulk loads

The writer sent a commit's rows by the map that it had at the commit. A new tail moves at once, so rows could reach only nodes that
were about to drop them, after their successors had finished warming. Each extent is now sent until all holders in the current map have
confirmed it, and a large file is not staged while more than two commits are being sent.

One load still left a whole commit cold. The likely cause is the table's first split between the commit's fill and its delta, so a
large file of a table with one shard now counts as staged too.

## The row locator stays whole

A locator for each held shard was planned, and not built. A key's hit counts only if the locator puts its row at that offset, so the holder of
a slice needs rows of every shard, as does the writer. The whole locator takes 16 B for each 256 rows, or 31 MB for 500 million.

What would have broken first was its block of 256 rows, which became an array of 2 KiB at the seventh edit: 4 GB on every node once
2.3% of that table had been upserted. A block now keeps a bitmap and up to 128 patches, so the same edits take about 250 MB.
Once compaction has rewritten the base fragments without their replaced rows, every block is an array again.

## Results

`benchmarks/large_table.py` at 1,000 fetches and about 180 upserts a second, one run each, before key shards were spread by number. The VM's 32 cores had a load
average of 70 to 90 and the disk tiers were in `/dev/shm`, so **the latencies show no limit to be met**. No fetch failed or was wrong, and no row came from the store.

| | 5 million rows | 100 million | 50 million, scattered keys |
|---|---|---|---|
| A node's `memory_bytes` | 268 MB | 600 MB | 268 MB |
| Load | 8 s | 111 s | 171 s |
| An append in the first and the last tenth | 0.28 s, 0.30 s | 3.3 s, 2.8 s | 3.1 s, 7.0 s |
| Requests and disk reads of a fetch | 7.0, 1.1 | 7.0, 14.0 | 6.3, 16.0 |
| The service's CPU time for a request | 114 µs | 215 µs | 257 µs |
| The same for an upsert of 4 rows | 4.0 ms | 4.2 ms | 4.9 ms |
| Fetch p99 beside upserts, and after the node's loss | 31.5 ms, 10.2 ms | 14.5 ms, 13.6 ms | 16.5 ms, 17.8 ms |
| The farthest node from the mean: disk, memory | 10%, 12% | 6%, 18% | 4%, 12% |
| A node's indexes and history | 3 MiB | 11 MiB | 8 MiB |
| The largest voter | 34 MiB | 41 MiB | 139 MiB |

A request costs 1.9 times as much at 100 million rows, where it makes 13 times the disk reads. No run had equal shares of rows in RAM.
The run with scattered keys was stopped before its refill, and counted only its misses. Its appends slow down, probably because each reads the directories, which did not fit in RAM.

One run of 500 million rows on an idle machine was stopped after 520 s with no output, which at these rates was during or soon after its load. A profile of a load
has three quarters of the nodes' CPU time on the background threads, and no function above 8%.

## Not solved

- A voter still holds the row id and the lineage of each upserted row: about [6 B a row](catalog-memory.md) with the sample workloads' mix. [Range merges](range-merges.md)
  have since bounded that for narrow rows.
- Key runs are not in the store. If both holders of a slice are lost, a new one reads the whole key column.
- A table that fits half a node has no key shards, however many rows it has.
- When keys are first partitioned, lookups wait until their runs have been cut.
- No fragment has yet grown past 128 MiB in a run: only the planner's test has a table of over 32 GiB.
