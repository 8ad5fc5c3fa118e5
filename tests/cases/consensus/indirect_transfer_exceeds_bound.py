# load: timed
"""As `leader_misses_indirect_successor`. Commits must resume within 2 s, but each of two leaders
first waits for the cache nodes.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table, leader = cluster.api.connect().create_table("t", [{"id": 0}]), cluster.get_leader()
    relay, successor = [voter for voter in cluster.voters if voter is not leader]
    if not IS_CONTROL:
        cluster.cut([leader], [successor])
    table.append([{"id": 1}])
    cluster.cut([leader, relay], cluster.caches)
    outcome, duration_s = attempt(lambda: table.append([{"id": 2}]))
    assert not isinstance(outcome, Exception), outcome
finish(duration_s < 2, "the write lands within 2 s", f"{duration_s:.1f} s")
