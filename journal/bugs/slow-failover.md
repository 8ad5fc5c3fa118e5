# A failover took 3.7 s on a busy machine (open for syncs over 100 ms)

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

**Fix:** A vote that is already durable is marked as committed with the next write of the log.

**Open:** A vote, the leader's first entry and the commit each need a sync, so slow disks always exceed a fixed bound. A shorter election
timeout was not tried: it would depose leaders on the same busy machines.

**Tests:** `only_the_commit_of_a_durable_vote_waits_for_no_sync`, and the case `failover_waits_for_slow_disks`, an expected failure.

**Cost:** None.
