# The metadata of upserted rows

## Problem

An upsert keeps its row ids, and merges joined only fragments of similar size. So after as many random upserts as a table has rows, nearly every row was in a fragment of scattered ids.
Each node of the table then held 4.2 B a row of row ids and lineage, as each voter did, and 8.3 B in its indexes. That is 6 GB on every node for 500 million rows, whose share of the data is 4 GB.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Row ids in the data files, and a locator of pages | Resolving, snapshots and manifests would all need I/O |
| Merge a whole shard | 13 million rows or more in one commit, at 96 B each |
| Cut at fixed multiples of the row id | The loaded fragments are not aligned, so each would be rewritten once more |
| **Cut upserted rows at the boundaries of the bases, and merge each base with its parts** | Chosen |

A table of 500 bases cannot cut one merge into 500 files. So the ranges form a tree with four children, by the prefixes of their first row ids, and a merge is cut at the lowest level whose parts have 16,384 rows.

Each upserted row is then rewritten 5.8 times, against 1.6 if the parts wait for their tier. That is cheap only for narrow rows, so wider ones than 64 B have no bases.

## What was wrong at first

- Parts waited for twelve of their size, as other fragments do. In the model nothing reached a base, and metadata stayed at 12 B a row. A level is now cut once it has 1/16 of its bases' rows.
- Cutting a merge of bases at other bases' boundaries would return the same fragments, without end. Only scattered fragments are forced, and no merge of bases is scattered.
- A merged base lacks the rows that were upserted meanwhile, so nearly every block of the locator would have stayed an array. A run now has a bitmap of gaps.

## Lineage and checkpoints

A merged file already held long lineage for Lance. `last_updated_at` is needed only by the next merge, so beyond 8 KiB the catalog drops it, and that merge reads the column. This applies to rows of any width.

A history kept a state for each 512 versions. Scattered edits change every bitmap of deletions between two of them, so each held 1 bit for each row of the table:
by calculation 62 MB each, and 30 GB for 500 million rows at 2,000 commits a second. States are now skipped until their copies take 512 B for each version.

## Results

`benchmarks/large_table.py --rows 10000000 --edit-share 1` on a saturated machine, one run each, so only the bytes count. The indexes include resident keys.

| Build | Fragments of the head | Indexes without history | Bytes that merges wrote |
|---|---|---|---|
| f4bea511 | 4.2 B a row | 8.3 B a row | 166 MiB |
| Range merges that wait for their tier | 2.1 B | 4.1 B | 229 MiB |
| 63459efa | 1.3 B | 6.2 B, with keys that no lookup used | 286 MiB |

In the model of 2 million rows, row ids, deletions and the locator peak at 4.3 B a row, and take 1.3 B at the end.

In the last run a restarted node spent 24 s in its warming, which yields to a saturated CPU and was not repeated on an idle one.
The peak resident size, with 56 MB of mapped files, was up to 19% over `memory_bytes`. The memory of the lineage reads has been counted since.

A later run on a less busy machine had 1.2 B a row in its fragments, and no wrong answer. **It missed the limits** in the minute after its edits: the fetch p99 was 22 ms beside upserts,
16 ms after the node's loss and 469 ms during its refill, which took 17 s. A commit cost 1.7 times the small table's. None of that was traced, and no earlier build was timed in this state.
The voters took 816 MiB, probably for the two minutes of deltas that they keep.

## Late merges

The test of range merges once waited 90 s in vain, on nodes of 256 MiB with full disks. Seven runs of the earlier build did not repeat that, with disks of 64 to 96 MiB and load averages of up to 200.
The likeliest cause is [the test's own](test-reviews.md#late-range-merges). Two others were read from the code, and merges were refused memory in one of those runs.

| Cause | Change |
|---|---|
| A merge is cold if one sampled extent of a source is not cached, as after the eviction of a second copy. A cold merge of under 32 sources waited ten minutes unless deleted rows forced it, and a range merge has a few sources | Range merges and due cuts take their turn in the queue of cold merges at once |
| A merge joined up to 2^20 rows at 96 B each on any node. It reserved at most a third of a pool of 15 MB, and the rest took the cache to its floor of 6 MB | The row limit follows the pool. A merge is also due at half of that limit |

A base that a client appended with a million rows still merges whole, and its excess is not reserved. Neither change showed a gain under bulk upserts: in one simultaneous pair
on a saturated machine, the new build had made 49% of its edits after 2 minutes and the old one 42%, and the primary peaked at 288 and 287 MiB, of which 174 were unexplained.

## Bulk upserts on small nodes

The 469 ms above belong to the state after the edits, and not to the refill. With 6 million rows on nodes of 256 MiB, on 8 cores beside a load average of 200 and before those changes,
the p99 was 459 ms with no fault and no write, and 137 ms in the refill. 0.9% of the fetches missed, RAM held 6% of the cached bytes, and a fetch read the disk 23 times. The nodes peaked at 326 to 462 MiB.

The edits slow down as they proceed, from 90,000 to 20,000 rows a second there, and from 69,000 to 24,000 in the first 3 million of 10 million rows afterwards. A row takes 130 µs of CPU time on six nodes.
The profile is flat, with no function over 4%. Its largest parts are the locator, the undo log and the pruning of extents, which every node repeats for every row of the table. A locator for each shard
would divide those. On an idle machine, 10 million edits had not ended after 235 s, so the refill after them was not measured again.
