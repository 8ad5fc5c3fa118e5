"""As `leader_misses_indirect_successor`, with a delay of 35 ms on each link between voters: the cache
nodes reach only a follower that has a majority but no link to the leader. The leader never starts a
transfer, and commits stop until the partition ends.

Broken promise: "If it has no link to that voter, a third one leads in between" (catalog-operations.md).

Cause: CHECK_RELAY is sent with MEMBER_REQUEST_TIMEOUT (400 ms), but its handler sleeps for CHECK_INTERVAL
(150 ms), waits 50 ms in `probe_quorum` for the unreachable leader, and needs five round trips in all.
From a round trip of 40 ms on, every check times out.

With --control the links have no delay. With --direct they have it, and that follower reaches the leader.
"""

import sys

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=30).create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    relay, successor = [voter for voter in cluster.voters if voter is not leader]
    cluster.cut(cluster.voters, cluster.voters, state=0 if IS_CONTROL else 35)
    if "--direct" not in sys.argv:
        cluster.cut([leader], [successor])
    table.append([{"id": 1}])
    cluster.cut([leader, relay], cluster.caches)
    outcome, duration_s = attempt(lambda: table.append([{"id": 2}]))
finish(
    not isinstance(outcome, Exception), "the write lands", f"{outcome!r} after {duration_s:.1f} s"
)
