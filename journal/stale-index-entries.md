# Stale entries of index segments

**Problem.** A Lance commit that replaces a column of a fragment removes the fragment from a segment's coverage, and leaves its entries. The indexer then covers the
same addresses with a second segment. A model found that [Lance then matches old values](bugs/merged-segments-match-old-values.md).

Matches of the old value in pylance 15.0.0, on a local table of 1,200 rows of which 100 were edited. 1,100 is right.

| Type | With a second segment | After `merge_existing_index_segments` | After `optimize_indices` of both |
|---|---|---|---|
| `LABEL_LIST`, `ZONEMAP` | 1,100 | **1,200** | 1,100 |
| `INVERTED` without stable row ids | **1,700** | 1,100 | 1,100 |
| `INVERTED` with them, `BTREE`, `BITMAP`, `BLOOMFILTER`, `NGRAM`, `FM`, `IVF_FLAT` | 1,100 | 1,100 | 1,100 |
| `JSON` | 1,100 | Refused | 1,100 |

## Building a segment from the rows

| Option | Result |
|---|---|
| `create_scalar_index` with the options of `describe_indices` | What a purge did. The details lack stop words, a `BTREE`'s page size and the parameters of `BLOOMFILTER` and of a JSON index's target |
| `optimize_indices` with a merge count | It does nothing without new rows, keeps the entries of one segment, and rewrites every segment that has a deleted row |
| `OptimizeIndices.plan`, with an edited task | It plans no task for an index that covers all rows |
| **An `OptimizeIndexTask` that the worker writes itself** | Chosen. Lance derives the options of every scalar type from the segment's files. It costs a dependency on the task's JSON, within pylance 15, and a small protobuf codec |

It serves the merges of `LABEL_LIST`, `ZONEMAP` and `NGRAM`, the full-text case, a purge and the repair. Such a merge reads the column again, so a row is read O(log n) times. That was not timed.

## Knowing which segments have such entries

| Option | Why not |
|---|---|
| Infer it from fragment ids, file counts or versions | Each misses a case: the replaced fragment may have the highest id, a replacement may leave one file, and a merged `LABEL_LIST` segment gets the current version |
| Repair once, and record that in the table's configuration | A rollback, a registration or an old indexer brings wrong segments back |
| A field of `Index` | It must wait for the cluster version, and so would the repair |
| **An unknown protobuf field in the stored `IndexMetadata`** | Chosen. Voters treat those bytes as opaque, no manifest has the field, and a node of 2dfe3a81 drops it, which means "unknown" and is safe |

An index with an unknown segment is listed with a rebuild request that no commit has recorded, so a Lance client sees no conflict before the build.
Its cost is one rebuild of each `LABEL_LIST` and `ZONEMAP` index at the upgrade or a registration, also of those that were right.

**Limits.** The repair starts when the table is open on its primary, and an indexer runs. Until it ends, and in older versions, Lance matches the old values.
A client's own `merge_existing_index_segments`, or its `optimize_indices` beside an outdated full-text segment, commits, and is repaired afterwards [`stock_segment_revives_rewritten_text`].
A refusal would also hit the commits that are right, since the node cannot tell a merge from a build, or which fragments an outdated segment holds.
