# What a copy counts for

**Problem.** A node said once that it was warm, and the planner then trusted its listing. A pause of 2 s, a pause during a drain and a power loss each made it give up
warm copies for empty ones, and second copies that eviction had emptied stayed listed. [catalog.md](../docs/catalog.md#coverage) has the rules that replace this.

## Reports

| Option | Verdict |
|---|---|
| A share for each placed shard | Not built: 100,000 idle tables would cost a report each second |
| Only incomplete shards, up to a limit | Not built. A table beyond the limit is neither complete nor unknown: as the first it outranks a measured copy, and as the second it blocks a drain |
| **All incomplete shards, with differences of table ids** | Chosen. A cached table costs nothing, and an uncached one 4 bytes a report |
| A flag in the placement for a stand-in | Not built. It needs the new cluster version, and says nothing about eviction |

A report omits a shard that its node has not heard of yet. So the leader remembers each stand-in with the epoch that lists it, and a new leader uses no report of an earlier epoch than its first.

## Routing

| Option | Verdict |
|---|---|
| Send the shares to clients | Not built. Released clients would ignore them, and each change would refresh all routing |
| **List a deficient replica as warming** | Chosen. Clients, `status` and nodes of the last release already treat that as no copy, and the node warms it again |
| The same without a check for room | Not built. Its warming would evict the next second copy |

The leader, and not the node, waits until a gap has lasted 6 s. A commit whose pages no node has is a gap in every copy, and the first node to report it would otherwise lose its role.

## What failed

- **A restarted node gave way only to a complete copy.** `table_larger_than_a_node_is_read_from_the_caches_through_upserts_and_a_lost_node` then failed 5 of 10 runs. Just after a merge, most
  shards on all nodes but the merging one were at 78 to 94%, so a wiped node stayed listed. Half of the shard now suffices, and the newest fragments are not measured. It passed 9 of 9.
- **Third copies also stayed ten times as long as their making.** A move whose source could not leave at once then became a third copy, and its zones started another move. A hot shard keeps its copies until its load has halved, as before.
- **A new leader's moves were blamed on its first reports.** After 10 s of keeping what it found, the model still copied a quarter of the capacity in 30 s. The noise of rates under one a second
  exchanges second copies under any leader. A new second copy now counts with its rate less the square root of that.

## The model

`placement/tests/simulation.rs` runs the real controller. Seeds that fail each checker, of 300:

| Checker | Rules of 2dfe3a81 | These rules |
|---|---|---|
| The best copy leaves last | 93 | 0 |
| A second zone is kept | 93 | 0 |
| No replica gives way to a stopped one | 151 | 0 |
| A copy counts for what it holds | 83 | 0 |
| An optional copy has room | 12 | 0 |
| Optional copies share a budget | 133 | 0 |
| A copy outlasts its making tenfold | 99 | 0 |
| A new leader keeps the placement | 37 | 0 |
| A drain ends | 0 | 0 |

The old rules ran in the same controller, with its clock injected. The model has no shards, no RAM and under 4,096 tables, so it does not reach the planner's window.
With 900 tables a node and two faults, 6 seeds did. Five passed. In seed 1, 14% of the capacity was copied in the 30 s after the last election. That is not traced, and the old rules did not run at that size.

## Not done

- **A copy for load does not pay for the RAM hits that it splits:** [hot-copies-lower-ram-hits.md](bugs/hot-copies-lower-ram-hits.md).
- A node that is lost for `replication_delay_s` leaves a shard once that has two other replicas, however little they hold.
- Moves and stand-ins live in the leader's memory. A new leader cancels an unfinished move, and needs 6 s to see that a stand-in is deficient.
- A table is warm on a node with its first shard. A fetch that reaches it for a shard that it still warms, which clients do not send, is a miss that a peer answers.
- A copy that a shard needs for its load, or as its first, still evicts other first copies if no node in the eligible zones has room beside its own.
- The limit on moves is 2% of the capacity by reasoning. No workload has run with these rules on an idle machine.
