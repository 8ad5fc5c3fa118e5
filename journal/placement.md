# The placement planner

## Problem

Capacity should grow linearly to 64 nodes under Zipf load, so the busiest node must stay within about
a tenth of the mean. Bytes must fit, and each move copies a table. The planner is a pure function that
takes one step, and its tests iterate it on 2,400 tables of 1,000 GiB in all until nothing changes.

A node's burden is its squared share of the load plus a weight times its squared share of the bytes.
A shard moves from the most burdened node to the least if that lowers the sum.

## What failed

- **A weight equal to the utilization** left the busiest of 100 nodes 12.6% over the mean load: at half
  utilization, bytes vetoed the moves that load needed. With the cube of the utilization, and moves ranked
  as below, every size from 3 to 100 nodes is within 10%.
- **A 17th node caused 419 GB of copying, against a fair share of 134 GB.** I guessed that ranking
  moves by gain alone chose tables that were too large, and ranked them by gain for each byte. The test
  still failed. A trace showed the cause: the planner kept no state, so it took the extra copy of a move
  in progress for an existing copy, and hysteresis then kept it. Each move of a hot table added a
  replica. The leader now remembers the source of each move, and the test's limit of two shares holds.

## Capacity

The planner kept second copies up to 96% of a capacity that the cache had already discounted to 85%, and
sized a table by the files of its head. So `hubline.toml` left 300 tables with one copy although two
fitted, while `bulk-edits.toml`, whose replaced rows and merge output it did not see, overfilled the nodes.

| Option | Verdict |
|---|---|
| Count each kind of extra page in the catalog | Not built. It needs stored state for replaced rows, and still misses key pages, byte pages and rows that decode larger than their files |
| Subtract a node's live bytes beyond its placed shards, as it reports them | Chosen. One figure covers every kind, and a full node drops second copies until it is 2% under its capacity. It is capped at half the capacity, because a page that nobody reads stays live until it is evicted |

What the first version got wrong, on an 8-core VM with `hubline.toml` at 1.5 million rows, where two copies
do not quite fit (one run each):

- **It was worse than the old planner at the kill:** 1,940 MB of store reads against 1,220 MB. Both had
  about the same bytes in second copies. My reading, which a planner test then covered: a bulk load has no
  fetches, so the largest tables lost their second copies first, and no nearly full node had room to take
  one back. Large tables now lose theirs last, and displace small second copies when they need room.
- **Stand-ins for the lost node overfilled the survivors.** A node over 99% now drops its coldest second copies.
- **A test of that still failed, because the nodes were paired up.** Giving each copy to the cheapest node
  put both copies of consecutive tables on the same two nodes, so one survivor took all of a lost node's
  load. Costs now get a jitter of 5%.
- **Moving shards off any node 2% above the mean of a nearly full cluster** added to a churn of 4.2 GB in
  one run of `bulk-edits.toml`, which has 5.1 GB of data. It is removed again.

A cluster whose first copies already overfill it used to give even a saturated table one copy. Copies that
load requires may now take 5% of the capacity regardless.

## First copies

The primary is chosen by a hash, and the planner balanced only the sum of a node's copies. In `bulk-edits.toml`
one node's first copies outgrew it. It had no second copy left to drop, and no move was possible, because
second copies filled the other nodes.

| Option | Verdict |
|---|---|
| Drop the overfull primary's copy where a second copy exists | Not built: the second copy may have lost pages to eviction |
| Store the primary as a choice of the planner | Not built: a node that returns would no longer get the same tables |
| Transfer first copies through warming, at the expense of the target's second copies | Chosen. A new copy or a move also makes no node a primary beyond 80% of its capacity, which would undo a transfer |

Full-size `bulk-edits.toml` on an 8-core VM, with the store in RAM. The two parts were not measured separately:

| Build | Failed fetches | Fetch p99 | Commit p99 | Store reads/s | Stolen cores |
|---|---|---|---|---|---|
| Before | 394 | 22.1 ms | 338 ms | 95 | 0.71 |
| After | 0 | 6.2 ms | 254 ms | 2.4 | 0.07 |
| After, second run | 0 | 8.7 ms | 299 ms | 2.3 | 0.23 |

Before, one node evicted 6,942 extents and the others 6 and 0. After, none did. The new build also had
a change to key runs that was not kept (see eviction.md), and that acts only while loads queue.

## Second copies on disk

Two replicas that both serve a table keep its hot rows in RAM twice. With a disk tier, clients therefore read
the primary of two replicas. Released clients decode placements strictly, so no flag could be added there.

| Option for marking a hot table | Verdict |
|---|---|
| List the second copy as warming | Rejected: clients would not fail over or hedge to it |
| Each client spills over by its own requests in flight | Kept for bursts, but 40,000 agents have one request each |
| Three or more replicas mean hot | Chosen. A table with a quarter of a node's mean load gets its third copy, and the planner charges the load of any other to its primary |

Nothing then reads a second copy, so no miss refills what it lost to eviction or never loaded. A paced sweep
copies those extents from the other replica while the node has room.

## Copies that do not repay their bytes

On separate machines, reading 2,400 tables one after another moved 200 GB. The smoothed rate of each stayed high for seconds after its scan had ended.

| Rule for a rate that more than doubles | Verdict |
|---|---|
| A fixed delay | Rejected: a small table under a sudden load needs its copies at once, and the scan of a large one outlasts any such delay |
| Count it once its replies exceed the table's bytes | Exact, but the load reports have no bytes |
| Count it after one fetch for every 5 rows, or after 1 s for every 16 MB and at most 30 s | Chosen. A table of a million rows at 50,000 fetches a second gets its copies 3 s later than before |

In another run, nodes copied up to 4.7 GB after a clean restart of 5 s. A starting node reports no live bytes, so it seemed to have more room than the others. Its capacity is now kept until it is warm. The first form also froze that of a warm node with an empty cache, which `new_tables_delay_readiness` found.
And no shard moves for balance while over 0.5% of the bytes are warming their second copy. Any warming at all would let a stream of new tables stop the balancing for ever.
Unit tests cover the surge and the pause of moves. **None of the three changes is measured at that size.**

## A cluster that is smaller than the data

No node then has room for a whole shard, so nothing moved. With 8 tables of 650 MB on three nodes of 950 MB, the two
tables in use did not fit their node after a shift of popularity, while another node stayed idle.

| Option | Verdict |
|---|---|
| Balance whole sizes regardless of room | Not built: two popular tables still share a node in a quarter of the cases |
| Split large tables over all nodes in advance | Not built: every fetch of them would then need other nodes |
| **Transfer shards by their working sets, estimated from size and load** | Chosen. Refused and abandoned misses count as load |

- Working sets that filled 70% of the cache hid a node with many tables of few fetches each, which had three times the misses of
  the others in a halved `bulk-edits.toml`. They now fill 92%.
- The largest working set was often the table that had just become hot, and it moved while it was loading. Colder shards now move first.
- Load far below a node's capacity still moved shards. One run of `narrow-rows.toml`, whose preload reads one table after another,
  copied 13 GB. Such load no longer counts, and the next run copied 5.9 GB. Another run before the change had copied 7.2 GB.

Only the planner's tests show the gain: the one run of `cold-large-tables.toml` without it happened to get a good placement, and passed.
The transfers have a cost: one run of the halved `bulk-edits.toml` moved 1.9 GB, against 0.4 to 0.8 GB, and refused more fetches.
A node can still have twice the misses of the others, because misses are not reported to the planner.

`hot-table-writers.toml` ends with a table that fills its one node, because a table of under two million rows is not split.
On 8-core VMs, 9850c3a failed it in three of four runs, twice seen to be in the last 10 s, and passed once with evictions and 0.03%
misses. 9960872 passed two of three, and missed on a slow host with no such end. On 32 cores, 9850c3a failed twice in the last 20 s, with 0.3 and 4.2% misses. Suspects are the protection of small commits from eviction, and the end of the moves between nodes, which
left dead rows behind. Smaller blocks of row ids, so that such a table can be split, are untried.

The two runs on 32 cores had fetch p99s of 13.9 and 120 ms, 21.0 and 281 ms in the worst 10 s, commit p99s of 162 and 155 ms,
and 1,507 and 1,573 fetches a CPU-second. No fetch failed. Run alternately, three times each, 8f4e5eb later had a fetch p99
of 6.1 to 6.5 ms and 16d2364 of 88 to 99 ms, so this was a regression. [hot-table-evicts-fetched-rows.md](bugs/hot-table-evicts-fetched-rows.md) has its cause.
