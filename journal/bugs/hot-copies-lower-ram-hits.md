# Copies for load lower the RAM hits

**Found.** A model testing the system found it. When the fetches of narrow rows on disk rise eightfold, the planner gives the hot tables a third copy and moves others. Each hot row then
needs the RAM of three nodes, and the disks get several times the reads. At 72,000 fetches a second, 30% failed.

**Cause.** The planner balances fetch rates, whether or not any node is near its limit, and no node reports its RAM hits.

**Open.** Moves for balance now share a limit on the bytes in flight, and a table does not move during its surge or soon after a copy. That spreads the moves over time, and leaves the third copies.
The case needs an idle machine. One run on a saturated one read 0.75 rows a fetch from the disk (limit 0.8) and refused a fifth of the fetches, which shows nothing.

| Option | Verdict |
|---|---|
| No copy for load while the disks serve rows | Not built. A table that saturates its primary would never get help |
| The same until a node refuses fetches | Not built. It acts after the overload, and leaves no headroom for a zone's loss |
| Nodes report their disk reads for each fetch and the utilization of their RPC threads and disk. A copy is added only if the primary's utilization exceeds what the added reads would cost | The next thing to try. The disk has no measure of utilization yet |

**Tests.** `hot_copies_lower_ram_hits.py` in `cases`, as an expected failure.
