# load: timed
"""The voters have an fsync latency of 300 ms, and the leader is killed. The election timeout and the
syncs of two votes and of the first entry take over 2 s. With --control a follower is killed.
"""

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

with start_fault_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 1}], primary_key="id")
    leader = cluster.get_leader()
    cluster.set_sync_latency(cluster.voters, 300)
    cluster.kill(next(voter for voter in cluster.voters if (voter is leader) != IS_CONTROL))
    result, duration_s = attempt(lambda: table.upsert([{"id": 1}]).version)
finish(result == 2 and duration_s < 2, "version 2 within 2 s", f"{result} after {duration_s:.1f} s")
