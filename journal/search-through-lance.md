# Why a search through `to_lance()` is slow beside writes

**Problem.** `agent_loop.py` should have a p50 under 40 ms that does not grow, at 200 upserts a second on 200,000 rows. Its CPU time doubled in six minutes.
The guess was the manifest, which grew from 120 to 870 KB. It is the smallest of three causes.

Each upsert edits one row and adds one, so in 10 minutes the table gains 120,000 rows and 45% of the first ones are edited. The nodes had 6 GiB: with
the 1 GiB of `pennon dev`, the fetch itself misses. All figures are from single runs on a machine with a load of 90 to 200, unless they say otherwise.

## Where the time went

One version was searched four times: twice with `fast_search`, and twice in full. The differences separate the steps. Medians of 25 versions, after seven minutes, on `578133bc`:

| Step | CPU ms | Elapsed ms | Grows with |
|---|---|---|---|
| Opening the version | 6 | 27 | The scattered row ids, which the node encoded for each manifest |
| The masks of live rows, and the deletion files that changed | 69 | 36 | The table's rows and their deleted share |
| The index | 12 | 5 | Its segments |
| 50 unindexed fragments, and the vectors of the hits | 37 | 12 | Nothing |
| Waiting for the store | 5 | 60 | The share of rows in large merge outputs |

## What each change gains

| Change | Before | After |
|---|---|---|
| The gateway takes a new merge output's size from the table's state. Its bytes were cached, but its name has no size, so each cost a HEAD | 45 to 60 ms of waiting in the median search | 2 ms |
| An output over 4 MiB is cached too, if the node held most of its sources' bytes. Lance ranks its hits again by their stored vectors | About 2.5 reads of data files a second in a trace of the store | 0.3 reads of any kind |
| The encoding of a fragment's row ids is cached | Opening took 23 ms | 12 ms, on an older table, but with the nodes on idle cores too. Not separated |

With all three, on 8 idle cores for the cluster, the indexer, the writer and the agent, a table that had taken 10 minutes of upserts had a p50 of 72 and 70 ms in two
periods of 25 s, of which the search took 57. With the writer stopped it was 8 ms. So the limit is **missed**.

## What stands in the way

Lance builds a set of all live row ids for each version that it searches, once for the index and once for each segment. Only the client could keep it across versions.
The row ids and deletions of a seven-minute table were copied to a local one with a single segment, which pylance searched at 22 new versions, alternately in three encodings:

| Row ids in the manifest | Manifest, KB | CPU ms of a version's first search | Of its second |
|---|---|---|---|
| As now | 286 | 18.2 | 2.2 |
| Arrays for all merged upserts | 342 | 17.2 | 2.2 |
| Arrays for every fragment | 742 | 14.4 | 1.9 |

So one mask costs at least 45 ns a row once edits are spread over all fragments, and arrays would trade 4 ms for 450 KB in every turn. They were not built.
In a Rust benchmark of Lance's functions, the mask of 200,000 consecutive ids took 0.9 ms with 1% of them deleted, 4.4 with 25% and 6.9 with 45%. Ranges of 64 to 1,024 ids changed nothing.

A p50 that does not grow would need a table that does not, or `snapshot.search()`, which checks only its candidates.
