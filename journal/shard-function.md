# The shard function

## Problem

Only row pages were sharded, by blocks of 2^20 row ids and only past half a node. Writes, fills and compaction used
shard 0. `large-table.toml` failed 71% of its fetches with four of six nodes idle. The function must suit one table of
500 million rows and 100,000 tables of one shard, and these facts:

- The leader assigns row ids after the upload and the fill.
- An upsert keeps its row ids, so the fragment of one commit has rows of many shards.
- Row ids are sparse. A recovery adds 10^12, and a row address is `fragment_id << 32 | offset`.
- Recent rows are hot, and appended ones are all at the tail.

All figures are CPU time or counts, from a loaded 32-core VM and builds without LTO.

## What a row's shard is

| Option | Verdict |
|---|---|
| Blocks of row ids, in turn (as before) | Rejected. The count only doubles, a table of 1.6 million wide rows has one block, and one hot range cannot be split off |
| A hash of the row id or the key | Rejected. Every extent would have rows of every shard for good, a split would rewrite every cached page, and a miss would load an extent for a share of its rows. A take has no key |
| The shard of the row's fragment | Rejected. A client cannot route a row id, so a take needs two hops, and every upsert or merge moves rows between nodes |
| **Ranges of row ids, cut by bytes** | Chosen. A client routes by a binary search, sorted fragments are mostly in one shard, and a split is one more number in the metadata |

Split points are quantiles of 4,096 or more rows, sampled at equal byte intervals of the head's files, so gaps in the ids
do not matter. The last range is open. When it is full it is closed at the next row id, and the new, empty tail moves to
the cheapest nodes. In the planner's model a bulk load copies only what it had before its first split.

Load is measured by sampled row ids and not by a counter for each shard: samples stay right across a split, where a smoothed
counter would leave the whole load with the left part and split it again.

## An extent with rows of several shards

| Option | Verdict |
|---|---|
| Cache it whole on every shard's nodes | Not built. A scattered bulk upsert would be on every node of the table |
| Give each shard's part its own key | Not built. A split would invalidate those pages |
| Keep unmerged fragments on the writer alone | Not built. A fifth of the ids of a fetch are recent, so nearly every fetch would need that node |
| **Cache only the node's rows, and leave the other records empty** | Chosen. Pruning already made an empty record a miss. Keys do not depend on the map, and each row is cached twice whatever the number of nodes |

The cost is that a cached key no longer proves that a row is cached. Only extents of several shards are partial, so only
those are read to find what they lack.

## Fills

| Option | Verdict |
|---|---|
| Guess the ids before the upload, by a key lookup and the open tail | Not built. It needs a second lookup, and still needs a repair for wrong guesses |
| Replicas pull when they see the commit | Not built. It takes a whole round trip, and the writer cannot know when to free its copy |
| **The writer stages the pages, and pushes each node its rows when it sees the commit** | Chosen. A fetch that is faster copies its row from the writer. That happened 3 times in 38,500 fetches |

## Few nodes a table, or many

One table in RAM at 10,000 pinned fetches a second, on 37f4610:

| Rows a request | Service, µs | Client, µs |
|---|---|---|
| 10 | 54 | 28 |
| 2 | 40 | 21 |
| 1 | 40 | 21 |

A request costs far more than its rows, so a fetch costs about as many times more as it has nodes. Ten random rows are on
1, 2, 3.8, 5.0 and 7.6 of 1, 2, 4, 6 and 16 nodes. So a table keeps one shard until it takes half a node, or until the copies
that its load needs do not fit. After that its shards take 1/32 of a node, and the client sends one request to each node.

## Result

`large-table.toml` with a tenth of the rows and a fifth of the rates, for 45 s, one run each:

| Build | Failed fetches | Store reads/s | Disk used by the six nodes, MB |
|---|---|---|---|
| 37f4610 | 12,236 of 31,530 | 1,765 | 73, 99, 335, 102, 73, 304 |
| Ranges | 0 | 1.8 | 320, 313, 299, 258, 298, 311 |

## Remaining work

Row locators for each shard, keys partitioned by hash, and merges that cut their output at shard boundaries.
