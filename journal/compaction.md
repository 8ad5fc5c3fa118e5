# Compaction in a cache that is too small, and its CPU time

All figures are from an 8-core VM, one run each unless stated.

## Problem

On 8f4e5eb, `small-commits.toml` at a third of its size collapsed after 80 s: 1,013,000 fetches failed,
the commit p99 was 9.8 s, and fragments grew from 19,000 to 132,000. Four causes were in compaction.

| Cause | Evidence |
|---|---|
| A merge read its sources through the loads and the memory pools of fetches and commits | In `cold-tables.toml`, stalled merges held 85 of the 92 MB of `requests` |
| Every table is merged 30 to 120 s after its load, cached or not, and the rebuild loaded an extent if any one of its rows was cached | The same cache gave a p99 of 6 ms once the merges had drained |
| Each replaced row of a source became an extent of its own, inserted with no backpressure | `bulk-edits.toml` missed from 35 s on, although its disk holds every version |
| A table started one merge in 200 ms, of at most 4 MiB while two large ones ran | That is 20 MB/s, and 5,000 commits/s bring 85 |

## Replaced and dead rows

| Option | Verdict |
|---|---|
| Keep a source until its last version expires | Its live rows are cached twice for two minutes. Kept only where a rewrite would free little |
| Pack the replaced rows densely under a new key | The key must name the set of rows, which differs between nodes, so no peer and no restarted node can use it. It does nothing for the dead rows of a live fragment. Not built |
| **Prune an extent under its own key** | Chosen. It removed the second page layout and the lists of retained offsets |

A pruned row is an empty record, and a read of it descends to a sixteenth of the extent, as for a split
extent. There was one trap: rows that were deleted before their fragment's commit were empty records
too, and key runs skip them. A run built from a pruned extent would then say "absent" for an old
version. Those rows now have a one-byte marker, and no run is built from an extent with an empty record.

Since the cache no longer needs a rewrite to drop dead rows, a fragment is rewritten at 65% deleted
instead of 40%. That writes 0.5 bytes for each byte freed instead of 1.5. The store holds up to 2.9 times
the live bytes of a table that is being edited, where it held 1.7.

Pruning only what had left the history was not enough. At half of `small-commits.toml`, the cache ran out
after 155 of 180 s, with about a tenth of it in replaced rows that no pin read and 57 MB of each 1,390 MB
node in history. A full cache now keeps versions only as long as pins have been seen to need them.
The age is taken over the node, because most tables have too few fetches to show theirs. The price is
that the first pin that is much older than all recent ones misses.

My first version aged a pin from the next version, and settled at 76 to 89 s although the workload pins
only its latest write: a client does not learn of the compactions after that. The age now counts from the
next write, and the version of a table's last write stays.

| Half of `small-commits.toml`, 1,390 MB a node, 10,000 fetches/s | Misses | First misses |
|---|---|---|
| Pruning after 125 s | 0.92% | After 152 s |
| Age from the next version, and rewrites at 65% | 0.21% | After 165 s |
| Age from the next write | 0.000% | None |

The last run kept versions for 17 s, in 8 MB a node. Its fetch p99 was 10.8 ms, but 16.2 ms in its worst
10 s, with over 5 of the 8 cores busy.

## Cold merges

A merge whose sources are not cached reads the store itself, into its own reservation, so it shares no
queue with a miss and inserts nothing. Never merging cold tables was rejected: shared objects would
never be deleted, and a table that only Lance clients write is always cold. The rates, 16 MB/s and 400
sources/s, are a small share of a node's network and of the store's request limit. They were not tuned.

A merge of 256 cold sources is not paced. Without a limit on those, 23 of a node's 24 slots were in use
while misses kept the store busy, so at most 6 now run. That limit's own effect was not measured.

A hot table at 2,000 commits/s, with five seconds at 6,000, gave up no commit, had its usual commit p99
again 8 s after the burst, and ended with 1,168 fragments. 0.5% of its fetches missed, which was not traced.

**Still open: `small-commits.toml` with half its RAM.** With 4,500 tables, 1,500 commits/s, 2,500 fetches/s and
620 MB a node, commits kept a p99 of 477 ms, but 43% of fetches failed and hits had a p99 of 70 ms. All 8 cores
were busy: 4,300 store reads a second took 3.2 cores in the background threads. Only 200 MB of a node was
cache. Fragments grew from 25,000 to 108,000, and each unmerged one costs memory and a read of its own.
[miss-isolation.md](miss-isolation.md#small-commits-in-half-the-ram) has later, shorter runs with cheaper loads.

## CPU time

At a quarter of `hubline.toml`'s commits, the profile of the background threads was flat: scheduling took
about 30%, page faults and copies 20%, and no function of ours over 4%. So most of a small merge's cost
is fixed. The samples are of one node over 15 s, and include the merges of the loaded tables. Other
changes to the node landed between the runs.

| Step | Merges in the run | Samples | Cores, 3 nodes | Wake-ups/s |
|---|---|---|---|---|
| Pruning, and small outputs encoded on the calling thread | 1,487 | 3,743 | | |
| Up to 96 sources on a busy node, and less frequent planning | 1,087 | 2,861 | 0.27 | 2,100 |
| Small merges on one thread that polls every 8 ms | | 1,976 | 0.21 | 900 |

That is still 0.2 ms for each commit. Waiting for more sources raised the fragments at the end from 10,700
to 14,900. The change feed was left alone: applying deltas is about a fifth of its thread's samples, and
the rest is mostly wake-ups. Retiring the sources takes the index's write lock once for 64 of them, where it
took it for each. The time that fetches wait for that lock was not measured.

## A wave of large merges

About 45 s after the writes of `hubline.toml` began, the background threads and the store simulator took two more cores
for several seconds. The first guess was that the small merges all started together. They did not: at a quarter of the
size, the rate of store writes stayed flat while the bytes jumped.

A fragment joined a merge if eight times its *live* size fitted an output of 128 MiB. The loaded fragments miss that by 5%.
Edits replace the same share of every table, so all large tables qualified at once, and were rewritten whole. The rule now
uses the size of the files, which edits do not change. The deleted share that forces a rewrite had the same fault
in waiting, and now lies between 60 and 70%, by a hash of the fragment's id.

| A quarter of `hubline.toml` | Busiest 3 s of the background and Lance threads | Write amplification |
|---|---|---|
| Before | 0.64 cores | 3.85 |
| After | 0.14 cores | 3.35 |

Two of those bytes are the copies in shared objects. Raising the growth factor from 8 to 12 saves the third rewrite
of a busy node's rows, which a run of a minute barely shows: the amplification at 3,000 commits/s went from 3.27 to 3.2.
With 16, a quiet node's fragments stopped growing at 9 MB, and the planner's test of their number failed.

Most of a large merge's CPU time is page faults in fresh buffers of 8 MB and more. Smaller Lance pages would reuse their
buffers, but cost every reader more requests, and were not tried. Planning less often on a busy node, and one
cache lookup for several small fragments in the estimate of cached bytes, aim at 15% of the maintenance thread. Their gain was below the noise.

## The catalog's memory

A heap profile of a follower after 59,000 one-row commits on 2,250 tables found 62 MB and no single waste.

| Part | MB | Bytes a commit |
|---|---|---|
| Deltas | 13 | 220 |
| The Raft log, which is bounded | 13 | |
| Outcomes | 9 | 150 |
| Fragments of the heads | 7 | 120 |
| Garbage entries | 2.3 | 40 |
| Records, pins and leases of tables | 8 | 3,500 a table |

The garbage entries were in a persistent vector, whose chunks take up to 14 KB a table, and now grow by 8
entries. Ascending inserts leave the tree of outcomes half empty. Packing it would free about 1% of
`small-commits.toml`'s budget, at a cost on the commit path, and was not built.
