"""The leader is cut off from every cache node, but not from its followers, which reach all nodes.
It keeps the leadership, so no commit or `latest` read succeeds until the partition ends.
`--control` cuts it off from the followers too.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=30).create_table("t", [{"id": 1}], primary_key="id")
    leader = cluster.get_leader()
    cluster.cut([leader], cluster.caches + cluster.voters * (IS_CONTROL))
    result, duration_s = attempt(lambda: table.append([{"id": 2}]))

finish(
    not isinstance(result, Exception),
    "a commit after a failover",
    f"{result!r} after {duration_s:.1f} s",
)
