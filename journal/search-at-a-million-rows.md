# Search at a million rows

**Problem.** A search of 1 million rows of 768 dimensions beside 200 commits a second should have a p99 under 10 ms at 2,000 a second, a recall@10 of 0.95, and a third of pylance's CPU time.

All runs are `benchmarks/vector_search.py` with an `IVF_SQ` index of 1,000 partitions, built without LTO. The cluster, the indexer and the Python clients shared 8 cores of a Xeon VM, whose other
24 had a load of 70 to 150. Repeated runs differ by 10% in CPU time, and by a factor of 2 or more in the p99.

## Where the time went

The limit is the bytes that a search must read, at the [12 GB/s](search.md#the-scan-is-bound-by-memory) of one core. `1e19ebe2` read 3,600 entries, 1,000 centroids and 24 rows, which are 3.6 MB or 300 µs.
With sign codes they are 1.9 MB or 160 µs. The guess was that the scan dominates. It took a fifth.

Microseconds for each search on the search threads, by `perf` at 2,000 a second. The nodes had 9 GiB, so the table was sharded, and it had 450 to 700 fragments.

| Step | `1e19ebe2` | Now |
|---|---|---|
| Entries and centroids | 250 | 250, of which sign codes take 90 |
| Locating the candidates | 330 | 30 |
| The plan and the uncovered rows | Not separated | 130 |
| Reading and comparing rows, and asking other shards | Not separated | 190 |
| The kernel, mostly wake-ups | 200 | 120 |
| Allocation, futures, heaps, metrics and the rest | Not separated | 200 |
| **Total** | 1,330 | 920 |

## What each change gains

The first three were switched inside one run on the sharded table, three times for 5 s each. The figures are the CPU time of the search threads in ms.

| Change | Without | With | Notes |
|---|---|---|---|
| Candidates are located in the table's row index, and only checked in the pinned state | 1.21, 1.38, 1.29 | 0.92, 0.89, 0.99 | The old way searched every fragment |
| Sign codes | 0.96, 1.02, 1.01 | 0.90, 0.86, 0.93 | On clustered vectors the query's own cluster cannot be excluded, so 830 of 2,500 vectors are still read. On sentence embeddings they gain a factor of 1.4 to 3, below |
| One event loop for each thread, and the first idle one takes a search | 0.93, 0.89, 0.98 | 0.90, 0.86, 0.93 | Tokio's shared runtime wakes a second thread for each task. The p99 was better in two of these pairs, and worse in two of three of an earlier run |
| The rounds of probes only list candidates. One read then has them and the uncovered rows, and the reply is built from it | 2.3 | 1.45 | The CPU time of all nodes and the client, one search at a time, in separate runs that also differ by the next change. A sharded table had taken a round trip for each read |
| The vector travels as one string of bytes | | | Decoding 768 CBOR floats took about 25 µs on an RPC thread |
| A segment is loaded before its commit | | | See below |

**Sign codes** are RaBitQ's: one bit for each dimension of an entry's residual after a pseudorandom rotation, and two floats. The node derives them from Lance's entries when it loads a block, so the index stays
an ordinary one, and Lance's kernel for 4-bit tables sums them. They take 13% more memory. An exact bound from the residual's norm would exclude the synthetic clusters as well, but hardly any real embeddings, so it was not built.

**A collapse.** One run at 2,000 a second went to a median of 1.3 s. A merged segment was loading. Compaction had merged the fragments of the segments that it replaced, so those could not stand in,
and each search compared thousands of rows. Refused searches were then repeated 10,000 times a second, and decoding their vectors starved the search threads. Preloading removes that trigger, and the string of bytes most of the cost of a refusal.
The clients still repeat a refused search until their timeout.

**Tried and removed:** fetching only the vector from other shards. A node forwards whole rows whatever the columns.
**Not tried:** one scan for several queries. At 2,000 a second, less than two searches run at a time, and they seldom share one of 1,000 partitions.

## How many partitions

100,000 all-MiniLM-L6-v2 embeddings of sentences from Python docstrings and Rust documentation comments, and 1,000 queries. The former default **missed** a recall@10 of 0.95 there.

| Watched rows, most probes | 316 partitions: recall, entries, CPU ms | 1,000 partitions |
|---|---|---|
| 20, 64 (former) | 0.923, 11,700, 0.60 | 0.884, 4,000, 0.44 |
| The same without sign codes | 0.923, 11,700, 1.23 | 0.884, 4,000, 0.61 |
| 20, 128 | 0.947, 18,900, 0.71 | 0.913, 6,600, 0.53 |
| 30, 128 | 0.964, 23,500, 0.79 | 0.931, 8,100, 0.59 |
| **30, 256** | 0.976, 38,500, 1.00 | 0.954, 13,700, 0.73 |
| 40, 256 | 0.985, 45,900, 1.36 | 0.967, 15,900, 0.94 |
| The same without sign codes | 0.985, 45,900, 4.24 | 0.967, 15,900, 1.73 |

Sign codes changed no recall in its four digits, and left 2 to 9% of the vectors to read. With 300 other queries beside writes, the chosen rule had 0.973.

## Results

2,000 searches a second for 20 s beside 200 commits a second, on one unsharded table. The runs alternated, and there was no time for a third pair. Recall@10 was 1.0.

| Run | p50, p99 in ms | CPU ms of the cache nodes | Of the search threads |
|---|---|---|---|
| `1e19ebe2` | 2.1, 14.9 | 1.09 | 0.83 |
| Now | 1.3, 8.3 | 0.75 | 0.55 |
| `1e19ebe2` | 2.8, 46.8 | 0.94 | 0.75 |
| Now | 1.7, 5.7 | 0.84 | 0.65 |

On the sharded table, `1e19ebe2` had a p99 of 58 ms and 1.80 ms of CPU time. The present design had 11 to 21 ms and 1.25 to 1.39 ms, in three periods of 5 s, which **misses** the limit.
[search.md](../docs/search.md#benchmark) has the comparison with pylance and Faiss.

`hubline.toml` at 1/16 of its rates, with 150,000 rows, passed beside searches that took 4.9 of the 8 cores: a fetch p99 of 10.7 ms, and two late seconds. It has not run at half its rate.

## 150,000 rows on 8 idle cores

One run each, of 2,000 searches a second for 10 or 15 s beside 200 commits a second. The cores also ran the clients and the indexer.

| Memory of a node | p50, p99 in ms | CPU ms of the cache nodes | Notes |
|---|---|---|---|
| 3.2 GiB, one shard | 1.7, 5.7 | 0.89 | One search at a time took 0.37 and 0.35 of pylance's CPU time at 5 and 20 probes, which **misses** a third |
| 1,700 MiB, sharded | 2.9, 18.9 | 1.48 | Two fetches from other shards for each search |
| 1,300 MiB, sharded | 30,000, 30,060 | 2.57 | A collapse: 3.7 million refusals, which the clients repeated until their timeout. `578133bc` had as many, and a p50 of 12 s. Its trigger was not traced |

## The agent loop for 10 minutes

`agent_loop.py` on 200,000 rows beside 200 upserts a second, with the indexer killed every 10 to 70 s. Both forms ran at once on 24 cores with a load of 110 to 190, where threads of niceness 10 starve. No search failed or missed its own write.

| Form | p50 in each minute, ms | Age of the oldest unindexed row |
|---|---|---|
| `to_lance()` with `IVF_PQ` | 156, 239, 279, 337, 232, 227, 1128, 1430, 701, 547 | Median 5 s, at most 87 s, over 30 s in 13 of 134 samples |
| `snapshot.search()` with `IVF_SQ` | 4.0, 12, 11, 25, 10, 4.0, 162, 1094, 477, 40 | Median 12 s, at most 84 s, over 30 s in 20 of 131 samples |

So this run **missed** all three limits, and says little about an idle machine. One part does not depend on the load: the client's CPU time for a turn through `to_lance()` grew from 94 to 201 ms in six minutes, as the manifest grew from 120 to 870 KB.

## What stands in the way

- The profile is flat, and the scan is a quarter of it. The plan and the uncovered rows could be shared by the searches of one version, for about 100 µs.
- A sharded table costs a round trip to one or two peers, and 1.45 instead of 0.8 ms.
- A filter is evaluated for every row: 4 to 7 ms at a million rows. Its first use reads the whole table. On a sharded table that had outgrown the cluster's cache, beside a writer and at a load of 70 to 115, that exceeded the 20 s of a search.
