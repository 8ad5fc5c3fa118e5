"""The cache nodes reach only one follower, which reaches the other follower but not the leader. It has a
majority and could serve, but the leader sees no successor, and commits stop until the partition ends.
With --control that follower reaches the leader.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    relay, successor = [voter for voter in cluster.voters if voter is not leader]
    if not IS_CONTROL:
        cluster.cut([leader], [successor])
    table.append([{"id": 1}])
    cluster.cut([leader, relay], cluster.caches)
    outcome, _ = attempt(lambda: table.append([{"id": 2}]))
finish(not isinstance(outcome, Exception), "the write lands", f"{outcome!r}")
