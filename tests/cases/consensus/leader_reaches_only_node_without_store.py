"""The leader reaches one cache node, which is cut off from the store. The other two reach the store and
the followers, but the leader keeps its role, so no node can write.
With --control the leader reaches no cache node.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=45).create_table("t", [{"id": 0}])
    leader, primary = cluster.get_leader(), cluster.get_primary("t")
    cluster.cut([primary], [cluster.store])
    cluster.cut([leader], [node for node in cluster.caches if IS_CONTROL or node is not primary])
    outcome, duration_s = attempt(lambda: table.append([{"id": 1}]).version)
finish(outcome == 2, "the write lands as version 2", f"{outcome!r} after {duration_s:.1f} s")
