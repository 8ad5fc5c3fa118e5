"""The cache nodes reach only a follower with an fsync latency of 800 ms. While that successor syncs its
vote, another voter campaigns and wins, so each transfer fails and commits stop until the partition ends.
With --control its disk is fast.
"""

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

with start_fault_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=30).create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    successor, follower = [voter for voter in cluster.voters if voter is not leader]
    cluster.set_sync_latency([successor], 0 if IS_CONTROL else 800)
    cluster.cut([leader, follower], cluster.caches)
    outcome, duration_s = attempt(lambda: table.append([{"id": 1}]).version)
finish(outcome == 2, "the write lands as version 2", f"{outcome!r} after {duration_s:.1f} s")
