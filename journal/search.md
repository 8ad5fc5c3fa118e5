# Search beside the rows

**Problem.** An agent's search through `to_lance()` opened a dataset for each version, made about 90 requests for the newest small files, and
took 80 ms or more beside 200 commits a second. The fetch after it took under 1 ms. See [the indexer](indexer.md).

The figures here are from single runs of `benchmarks/vector_search.py` on 32 cores with a load of 20 to 170, so CPU times are high and latencies say little.
[A million rows](search-at-a-million-rows.md) has the later ones, and the rule for probes that replaced the one below.

## What is cached

| Data | Options | Choice |
|---|---|---|
| Vectors with no index | A second copy in a search cache; the row pages | The row pages. A vector is most of its row, and idle tenants then cost nothing |
| Index entries | Page cache extents; a cache of their own | Their own, so that the share that searches take from fetches has a bound. Blocks are ranges of entries, not partitions: a new segment has 500 rows in 1,000 partitions |
| Unindexed rows | Their codes by partition; only their partitions | Only the partitions, at 4 bytes a row. Quantized centroids make an assignment cheap enough to repeat after each compaction |
| Filters | Read each candidate's row; evaluate on cached columns first | Columns first. A filter of 0.05% would read 20,000 rows for ten hits, and this way it is exact |

The row index cannot say whether a candidate is covered: it may locate a row of an old version in a later compaction's fragment. So candidates are located in the pinned state.

The indexer commits a segment every few seconds, and its first read takes several round trips to the store. That would stall some percent of the searches. So the
replaced segments stand in for it. The first version held them by reference, while their blocks could expire and their files be deleted. They are now looked up in the cache, and keep their blocks.

## The scan is bound by memory

With 200,000 rows of 768 dimensions and 20 probes, a search scanned 13,000 entries. Lance's `dot_u8` took 1.1 of 2.2 ms, at 9 GB/s. The guess was that prefetches would double that.
The same kernel in C, on random partitions of 768 KB:

| | Small pages | Huge pages |
|---|---|---|
| No prefetch | 11.6 to 11.9 GB/s | 14.9 to 15.9 |
| Prefetches 2 to 16 vectors ahead, with each hint | 8.1 to 13.8 | 10.2 to 16.8 |
| Four interleaved streams | 8.9 to 10.7 | 9.1 to 11.9 |

So only fewer bytes help, and no prefetch was added. [Sign codes](search-at-a-million-rows.md) now read an eighth.

## How many partitions

Lance's 20 probes gave a recall@10 of 1.0 on clustered vectors, and 0.918 on 30,000 all-MiniLM-L6-v2 embeddings of Python docstrings in 173 partitions.
A simulation on those embeddings compared fixed counts with rounds that stop once a round has held none of the nearest m rows:

| Rule | Mean probes | Recall@10 | With 600 partitions |
|---|---|---|---|
| Fixed | 20; 32; 64 | 0.918; 0.950; 0.983 | 0.870; 0.906; 0.946 |
| Rounds of 4, 8, 16, 32, 64, m = 10 | 22 | 0.924 | 0.889 |
| **The same, m = 20** | 35 | 0.957 | 0.922 |
| The same, m = 30 | 42 | 0.968 | 0.935 |
| From 2, m = 20 | 32 | 0.943 | 0.911 |
| Growth by 1.5, m = 20 | 21 | 0.929 | 0.885 |

For one data set, stopping early is no better than the right fixed count. Its gain is that nobody has to find that count. The node then measured 0.956 on the
embeddings beside writes. On the clustered vectors it scanned 5,300 entries instead of 13,000 at a recall of 0.9997, and the search threads took 1.4 ms instead of 2.2.
That commit also made the keys of fragments cheaper, which the profile puts at about 0.05 ms.

A filter `user_id = 'u7'` on 200,000 rows compared every string. It now compares 16-bit hashes first. Its median went from 3.3 to 2.7 ms, within the noise of that machine.

## Results

200,000 clustered rows of 768 dimensions in 447 partitions, beside 200 commits a second, at a load of about 35:

| Measure | Result |
|---|---|
| Pin and search, p50 in four periods of 3 s | 2.9, 2.1, 3.1 and 1.5 ms |
| The same with a filter of 0.05%, and of 50% | 1.6 and 5.3 ms |
| 400 searches a second | p50 2.4 ms, p99 14.9 ms, 1.9 ms of CPU, recall@10 1.0 |
| A second run, at a load of about 20: pin and search | 1.4, 1.1, 2.4 and 1.2 ms |
| That run, 2,000 searches a second | p50 2.2 ms, p99 12.3 ms, 1.55 ms of CPU, recall@10 0.9997, none refused |

With no writer, the CPU time of a search in ms, in those two runs. Pennon's includes its client, its rows and all other work of the cache nodes. The others return only row ids.

| Probes | Pennon, recall 0.998 to 1 | pylance, 0.97 | Faiss, 0.975 |
|---|---|---|---|
| Default | 0.94, 2.15 | | |
| 5 | 1.79, 1.50 | 4.1, 3.2 | 0.25, 0.22 |
| 20 | 2.43, 1.96 | 4.6, 4.7 | 1.15, 1.12 |

So a third of pylance's CPU time is **missed** at equal probes, with 0.42 to 0.53, and so is a p99 of 10 ms on that busy machine. The spread of the default has not been traced.
Beyond the scan, the profile has wake-ups, the candidates' rows and their location among over 100 fragments.

## Wrong guesses

- The model test first passed the requested number of partitions as `nprobes`, and missed rows. A retraining had raised 12 partitions to 16, and a segment of 16 had stood in for one of 12.
- The first version sliced the lists of two calls for the nearest partitions. Their orders can differ, which could have skipped a partition or returned an unindexed row twice.

## Open

- At niceness 10, searches starve on a machine that other programs saturate: the median was 0.8 s at a load of 127. `SCHED_IDLE` would protect fetches better and make that worse. It has not been tried.
- A search thread briefly holds a table's history lock, which the change feed needs.
- A search of a sharded table runs on one node. A fan-out would need an index for each shard.
