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
of their copies, and of the lookups. They are now spread by their number.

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
