# load: timed
"""One of three voters, a follower, has an fsync latency of 400 ms, and the leader is cut off from the
cache nodes. The other two voters have fast disks and are a majority, yet commits stop for 2.5 s or more.

Broken promises: commits resume within 2 s (guarantees.md), and with a slow disk "commits wait for the
fastest majority" (catalog-operations.md). The known issue `failover_waits_for_slow_disks` slows every disk.

Cause: `find_successor` takes the first voter whose report has the applied entries, whatever its fsync
latency. While that voter syncs its vote, the old leader wins the term itself, waits 0.9 s for the cache
nodes again, and may choose the same voter again. Each such attempt adds about 1.5 s.

With --control no disk is slow.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

ROUND_COUNT = 10

with start_fault_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    results = []
    for _ in range(ROUND_COUNT):
        leader = cluster.get_leader()
        slow_voter, fast_voter = [voter for voter in cluster.voters if voter is not leader]
        cluster.set_sync_latency([slow_voter], 0 if IS_CONTROL else 400)
        table.append([{"id": 1}])
        first_term = cluster.get_metrics(fast_voter)["pennon_raft_term"]
        cluster.cut([leader], cluster.caches)
        _, outage_s = attempt(lambda: table.append([{"id": 2}]))
        cluster.heal()
        cluster.set_sync_latency([slow_voter], 0)
        time.sleep(2)
        term_count = int(cluster.get_metrics(fast_voter)["pennon_raft_term"] - first_term)
        results.append((round(outage_s, 1), term_count))
finish(
    sum(outage_s > 2 and term_count > 1 for outage_s, term_count in results) < 2,
    "commits resume within 2 s, after one election",
    f"(outage_s, term_count) by round: {results}",
)
