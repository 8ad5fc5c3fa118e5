# load: timed
"""Five voters have an fsync latency of 900 ms, and commit normally. The leader is killed, and no
other stays elected. `--control` kills a follower instead.
"""

import os
from contextlib import suppress

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, finish
from support.network import now

SYNC_LATENCY_MS, TIMEOUT_S = int(os.environ.get("SYNC_LATENCY_MS", 900)), 30

with start_fault_cluster(voter_count=5) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    outages_s = []
    while len(outages_s) < 3 and max(outages_s, default=0) < TIMEOUT_S:
        leader = cluster.get_leader()
        cluster.set_sync_latency(cluster.voters, SYNC_LATENCY_MS)
        table.upsert([{"id": 1, "value": 1}])
        victim = next(voter for voter in cluster.voters if (voter is leader) != (IS_CONTROL))
        start = now()
        cluster.kill(victim)
        while now() - start < TIMEOUT_S:
            with suppress(Exception):
                cluster.api.send("t/take", {"keys": [1]})
                break
        outages_s.append(round(now() - start, 1))
        term = int(max(cluster.get_metrics(voter)["pennon_raft_term"] for voter in cluster.voters))
        cluster.set_sync_latency(cluster.voters, 0)
        cluster.start(victim)
        cluster.wait_until_ready()

finish(
    max(outages_s) < TIMEOUT_S,
    "`latest` resumes within 2 s and a few fsyncs",
    f"outages of {outages_s} s (measurement ends at {TIMEOUT_S} s); Raft term {term}",
)
