# A failover took 3.7 s on a busy machine (open for syncs over about 130 ms)

**Found by:** models testing the system on shared machines.

**Cause:** The disk. A model killed the leader of three voters, and polled their metrics. Every failover took one term, and
`latest` resumed within 70 ms of the new leader, so neither split votes nor the clients' backoff mattered. The time was the
election timeout and about eight syncs in sequence: two of votes, two that marked those votes as committed, and four of entries.

| Added sync latency | First commit before, s (load average 20 to 26) | After, s (37 to 43) |
|---|---|---|
| None | 1.30 to 1.41 | 1.24, 1.32, 1.33 |
| 100 ms | 2.06, 2.07, 2.11 | 1.79, 1.86, 1.90 |
| 300 ms | 3.64, 3.71, 3.75 | 3.09, 3.10, 3.17 |

The runs that first showed it recorded no sync latency, so that they had this cause is an inference.

**Fix:** A vote that is already durable is marked as committed with the next write of the log. A new leader also accepts
proposals once openraft's own first entry is applied, and writes no second one. Before and after that, side by side at a load average of 65 to 80:

| Added sync latency | Before, s | After, s |
|---|---|---|
| 100 ms | 1.84, 1.87, 1.95 | 1.66, 1.73, 1.74 |
| 150 ms | 2.05, 2.06, 2.08 | 1.96, 2.00, 2.10 |
| 300 ms | 2.96, 2.99, 3.10 | 2.71, 2.72, 2.78 |

**Open:** A vote, the leader's first entry and the commit each need a sync, so slow disks always exceed a fixed bound: at 300 ms, those
three and the shortest election timeout add up to 2.05 s. A shorter election timeout was not tried: it would depose leaders on the same
busy machines. Nor was a campaign on a closed connection, which would not cover a pause or a partition.
The other two syncs stay for safety. The candidate's own vote must be durable before it counts, and openraft orders it before the requests. The first tick must be
applied before a commit is resolved against the catalog's clock and floors.

**Tests:** `only_the_commit_of_a_durable_vote_waits_for_no_sync`, and the case `failover_waits_for_slow_disks`, an expected failure.

**Cost:** None.

**With the [failure detector](../failover.md),** a killed leader costs no election timeout. `failover_waits_for_slow_disks` took 1.6 s, and passes. A silent leader still adds 0.7 s to the five syncs.
