# Row pages that outlive a schema

## Problem

A row page held whole rows, and its key had the schema's hash. Renaming a column, or adding a null one,
made every page of the table a miss: at 50,000 fetches a second, that is the flood of misses that the
cache exists to prevent. The files of a Lance client's backfill or compaction were read back from the store
after their commit, while fetches already waited for them.

## What a page holds

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Keep whole rows, and convert the cached pages at each change | Rewrites the table on every replica for a rename, and needs room for both |
| One page for each column | A fetch of 10 rows of 6 columns makes 60 lookups, or disk reads |
| **One page for each data file, with the columns that it was written with** | Chosen. A native commit's rows are cached and sent as before |

A key has the file, its Lance metadata, and a hash of the ids, order, nesting and types of the fields that
the page is decoded with. That is correct for any schema and any files, so a mistake in choosing the groups
costs a miss and not a value. A group is presented to the loads as a table and a fragment of its own, and
peers, single-row loads and split extents needed no change.

A slot does not say how long it is, so skipping a dropped column needs its type.

| Where the type is kept | Verdict |
|---|---|
| In each record | Every hit would have to strip it |
| In the node's memory of earlier schemas | A restart would make the table cold, and nodes would disagree about keys |
| In each fragment's metadata | A drop would be a commit of every fragment |
| **In the table's definition, while a file holds the field** | Chosen |

When Lance replaces a column in place, it overwrites the field's id in the old file's metadata. That
commit rewrites the fragment anyway, so the translation keeps the original metadata beside it, with a hash
of its types: Lance may give the id to another type once the column is dropped.

Lance merges a struct whose children are in several files by rules of its own for null parents. Repeating
them was too great a risk, so Lance decodes such a column as one more group, which is loaded again. A test
compares fetches with Lance's scan at every version of 18 sequences of changes.

Groups are not merged in the cache. A backfilled table pays one more lookup for each row, and on the disk
one more read, until a compaction rewrites its fragments. Files after a fragment's sixth form one group,
which bounds that cost.

## Filling from an upload

| When | Verdict |
|---|---|
| After the commit | The old way. Fetches miss meanwhile |
| When the manifest is staged | It holds the table's commit lock, and the whole upload must still be cached as bytes |
| Serve the old pages of a compaction, as after a native one | Nothing checks that a client's rewrite has the same values |
| **When the store has accepted the file** | Chosen. The footer has the schema and the row count |

The parts of a multipart upload wait in the page cache. If one is on another node or was evicted, the fill
stops, and the commit loads the rest. An upload has no row ids yet, so it fills the replicas of the first
shard, from which other shards copy after the commit. Key runs are built at the same time.

## The stall that remained

With no miss left, the p99 over the 3 s after a rename was still 17 to 22 ms. The new index loaded all keys
again, 256 at a time under its write lock, and the fetch threads spun on that lock. A Lance compaction of
100,000 rows was applied row by row under the same lock.

A new index now shares the key shards of the old one, copying each at its first change, if only other
columns changed. Otherwise it collects the keys outside the lock. A Lance commit that rewrites over a
quarter of the table gets a new index.

## Results

`benchmarks/table_changes.py`, on an 8-core VM that also ran the load, the store and the Lance client: 100,000
rows of 4.3 KB, three cache nodes of 4 GiB, and 50,000 fetches a second. The p99 in ms covers an operation and
the 3 s after it. No fetch missed in any of these runs.

| Operation | Pages kept, keys loaded under the lock (2 runs, one under `perf`) | Keys kept too (2 runs) | The same, later, on a slower host (3 runs) |
|---|---|---|---|
| None | 4.5, 5.3 | 2.8, 4.1 | 5.8, 10.2, 7.8 |
| Add | 28, 21 | 3.2, 3.0 | 4.2, 6.0, 7.8 |
| Rename | 18, 22 | 3.9, 3.1 | 6.7, 7.1, 7.9 |
| Drop | 32, 59 | 4.2, 3.5 | 5.9, 9.9, 10.2 |
| Index build | 127, 212 | 140, 177 | 227, 121, 131 |
| Backfill | 48, 39 | 3.6, 3.6 | 6.3, 22, 6.3 |
| Compaction | 75, 102 | 35, 14 | 33, 79, 48 |
| Restore | 71, 25 | 4.0, 4.2 | 14, 18, 9.0 |

The second column also prefetches records before an assembly, and runs the Lance client at idle priority.
The runs were not alternated. The cost of the change to an unassembled hit, one flag in a cache line that it
reads anyway, was not measured.

## Open

The index build misses the target of 15 ms, and the compaction usually does. Their client reads or writes the
whole table through the gateway within seconds, and the nodes' buffers and new pages are memory that the VM
has not touched. Zeroing it took a fifth of all CPU samples. Single runs of the index build:

| Tried | p99 |
|---|---|
| The gateway's threads at a lower priority; also the peer and reclaim threads | 86 ms; 118 ms |
| Two worker threads | 91 ms |
| Caches that had already been grown | 121 ms |
| The same, and an allocator that never returns memory | 35 ms, and 6.9 ms for the compaction. It would break the memory budget |
| At most 24, or 8, loads of byte pages at a time | 113 ms, or 37 ms. It slows every scan, so it was not kept |
| Half of the fetch rate | 25 ms |

Untried: reusing the buffers of byte pages, and a client and a store on other machines.

With nodes of 1,900 MiB, the fetches after the compaction loaded 28% of the table from the store: the
old pages, the uploaded parts and the new pages probably did not all fit. A restore finds no pages for
fragments that Pennon has compacted since, because those are removed half a second after the compaction.
