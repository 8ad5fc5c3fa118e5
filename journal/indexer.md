# The indexer

**Problem.** Nobody maintained indexes. After two minutes of 200 commits/s a search read 90 MB of unindexed rows, and
`optimize_indices()` lost to compaction unless a lease stopped it.

## Who builds

`lance` 15.0.0 does not resolve, since `lance-index-core` 15.0.0 is not available, and 14 refuses these tables. So workers run pylance.

| Getting a segment out of pylance | Why not |
|---|---|
| Its own commit, under a lease | It stops compaction all the time, and holds the commit lock while it reads hundreds of manifests |
| `create_index_uncommitted` | The caller must reproduce every parameter and model of each index type |
| A local shallow clone | Needs disk for the whole index, and an upload of our own |
| **A handle for which the base version stays the latest** | Chosen. Any pylance call works, and the gateway takes the segment from its manifest |

`optimize_indices` rewrites every scalar segment that has a deleted row, so those are merged by `merge_existing_index_segments`, or [built from their rows](stale-index-entries.md).

## Who rebases

An intent for the leader would need the deltas since the base version, and a build can outlast the conflict window. So the
primary tracks the build's fragments from the feed, and commits by compare-and-swap. No stored format changed. The cost is that a new
primary repeats the build. Compaction keeps the held fragments apart, or it would merge them with newer ones within 200 ms.

A stock client cannot be given a rebased version, so its listing omits compactions, and its index lacks their outputs.

## Measurements

200,000 rows of 768 dimensions with IVF_PQ and full-text indexes; 200 commits/s of one edit and one new row; the indexer
killed every 10 to 70 s. The 32 cores had a load of 35 to 300, so latencies say little. One run each.

| | Unindexed rows | MB a search | CPU of a search, in minutes 2 and 6 | Longest wait for the index |
|---|---|---|---|---|
| First version, 7 minutes | 270 to 440, then 16,000 | 2.3 to 2.6, then 12 | 107, 235 ms | 14 s, then over 40 s behind a retraining |
| With the three changes below, load 51 (minute 2) | 530 | 1.9 | 86 ms | 10 s |
| The same, load 90 to 235 | 500 to 11,000 | 4 to 53 | 154 ms in minute 6 | 8 to 74 s |

The CPU includes a second thread's search each second.

1. **Compaction outputs were not in the gateway's cache.** The store served 17 reads a second, and the loop's p50 was 170 ms at any
   load. With small outputs filled it was 80 ms, at a load of 51.
2. **Lance's mask of live rows is quadratic.** It is built for each version, and a bitmap of scattered row ids costs its holes times its runs.
   On a local copy with 60,000 of 200,000 rows edited, a search took 64 ms of CPU; 46 ms with segments of 256 ids; 15 ms with arrays, which was
   chosen. Also splitting the ranges of unedited fragments gained nothing. An array takes 2 bytes a row, up to 4 times a bitmap at its highest density.
3. **A retraining kept new rows out** for over 24 s, and each kill restarted it. They are now indexed beside it.

**Not met:** a p50 under 40 ms that does not grow. A search still makes about 90 requests for the newest small files and deletion files,
and each version has a manifest and a mask that grow with the edited rows. Only a search inside the node avoids those. [A later profile](search-through-lance.md) removed the waits for the store.
