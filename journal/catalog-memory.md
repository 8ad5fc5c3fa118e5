# The catalog's memory for 3 billion rows

## Problem

A catalog node should hold 3 billion rows that were written in small commits in under 16 GB, which
is 5.3 bytes a row, and restart within 60 s. Every head holds the row ids and lineage of its rows.

`catalog_benchmark memory` plays the sample workloads' commit sizes on a model of one table, cuts the
rows into compacted fragments, and registers copies of that table with one voter. It does not send
the hundreds of millions of commits themselves.

## What we guessed wrong

We took lineage for the problem and compressed that. With appends only it is enough. With the
workloads' mix (25% upserts and 5% deletes, here of uniformly random rows) row ids cost more than
lineage: each upsert splits a run in the old fragment and makes one in the new, at 16 bytes a run.

| Row id run, 100 million rows with upserts | Memory after a restart |
|---|---|
| 16 bytes | 1.84 GB |
| 4 bytes: 16-bit row id and offset, relative to a block | 0.58 GB |
| 3 bytes: the offset in 8 bits (chosen) | 0.51 GB |

The first row's restart may also have replayed more log, so not all of the first step need be the
encoding. Variable-length runs would be a little smaller, but a fetch looks up row ids, and fixed widths
keep that a binary search with no decoding. I did not measure the lookup.

| Rows | Commits | Peak memory | Restart, with the files in the page cache |
|---|---|---|---|
| 3 billion, appends only | 750 million | 5.8 GB | 1.4 s |
| 1 billion, with upserts and deletes | 386 million | 6.4 GB | 12.9 s |

The second projects to 19 GB for 3 billion rows, which misses the target. Meeting it would take
spilling the lineage of cold fragments to the store.
