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

The leader takes a node's live bytes beyond its shards from its capacity. At first it counted each shard at the table's mean size.
Shards differ by a factor of two, and only the errors of one sign counted, so a cluster at 92% looked full. That is the likely
cause of a run in which a killed node left about one medium table uncached; its placement was not recorded. Nodes now report their share of the bytes from the same samples.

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

## Who sends the requests

60,000 rows of 4.3 KB in RAM on six nodes, at 1,800 pinned fetches of 10 rows a second, one run each. The service's figure is
net of its 0.15 idle cores. At this rate most requests wake a thread, so only the ratios carry over.

| Fetch | Round trips | Service, µs | Client, µs |
|---|---|---|---|
| `get`, one shard | 1 | 105 | 111 |
| `take`, fan-out from the client | 1, or 2 for `latest` | 237 | 178 |
| `take`, fan-out from a node | 2 | 657 | 103 |
| `get`, row ids from a node, then fan-out from the client | 2 | 359 | 209 |
| `get`, fan-out from the node that has the keys | 2 | 745 | 123 |

The client fans out. A node's fan-out takes as many round trips or more, costs the service 2.1 to 2.8 times as much, and
sends most bytes twice. It stays for REST and for outdated maps. The first hop of a `get` costs about one more request, and
also fixes the version, so a `latest` get passes one read barrier.

Keys stay on the replicas of shard 0. Ten keys in ten partitions would double the requests again, so keys should have as few
partitions as their bytes need: 15 B a row is 7.5 GB for 500 million rows, which fits one disk.

## Merges

Small commits are merged by the table's primary, which has staged them. A cut at that stage would write a file of a few rows
for each shard, so an output is cut only once its files average 256 KiB. From then on each shard's primary merges its own.
A merge reads other shards' rows from their nodes' caches. The nodes that have the keys lack the rows, so the merging node sends
them the key runs.

## Result

`large-table.toml` with a tenth of the rows and a fifth of the rates, for 45 s, one run each:

| Build | Failed fetches | Store reads/s | Disk used by the six nodes, MB |
|---|---|---|---|
| 37f4610 | 12,236 of 31,530 | 1,765 | 73, 99, 335, 102, 73, 304 |
| Ranges | 0 | 1.8 | 320, 313, 299, 258, 298, 311 |
| Ranges in three zones, 60 s, with mean shard sizes in the capacity | 242 of 42,200 | 3.9 | 313, 258, 313, 319, 318, 320 |
| The same with exact shares | 0 | 1.7 | 302, 332, 331, 299, 331, 333 |

The two replicas of shard 0 answer about 1.6 times the requests of the other nodes, because they also look up the keys.
The last run was on a saturated machine, and missed every latency limit.

A variant with 1 million rows of 770 B, paged keys and 400 commits a second gave no wrong answer, but failed 3,737 fetches in its
last 5 s. The machine's disk was timing out then, and the run was not repeated.

## Remaining work

Three parts, each in order. They share no file.

### Indexes: `pennon-index`, `server/tables`, `server/fetch`, `client/sharded_fetch.rs`

1. A row locator for each held shard. Every node still builds one for the whole table, and applies every delta. The holders of
   [key shards](key-shards.md) and the writer use it for rows of every shard, so a key run must first name row ids, and an intent a row by its id alone.
2. Keep key runs in the store.
3. Let a reply say since which version its rows are unchanged. A `latest` take can then ask all nodes at once, and repeat
   only the requests whose rows changed.
4. Group a node's own fan-out by node, and give it a hit path.

### Data movement: `server/pages`, `server/jobs`, `server/write/staging.rs`

1. Push the files of a long write to the tail before its commit. A streamed write or a Lance client's upload is now staged whole on
   one or two nodes, so one that exceeds a node arrives partly cold.
2. Group the pushes of concurrent commits as `fill_groups.rs` does.
3. Warm each shard as a task of its own, hottest first, from all peers at once. A task now lists all fragments of the table.
4. Tell the primaries of shards when Lance clients write. Only the table's primary delays its merges for them.
5. Let a miss in an extent of several shards be loaded once in the cluster, and not once for each node.

### Placement: `catalog/placement`, `core/placement.rs`, `proto/catalog.rs`

1. Send a placement change as a difference. Each one now carries the table's whole map, and clients reload it.
2. Keep a table's shards on as few nodes as its bytes and load need, and join shards on different nodes by warming. A table that
   shrinks keeps at least two shards, and so its second hop.
3. Sample a table's rows only after its bytes changed.
