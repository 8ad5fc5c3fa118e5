# load: timed
"""A table's primary and one voter are cut off from the other nodes, but not from the client. The primary
answers pings, so the client does not repeat its write elsewhere, and no write lands for 3.7 s.
With --control they are cut off from the client too.
"""

import time

from support.harness import IS_CONTROL, attempt, finish
from support.network import CLIENT_ID, NetworkNode, start_cluster

with start_cluster(store_latency_ms=(0, 0)) as cluster:
    cluster.api.connect().create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    time.sleep(3)
    leader = cluster.get_leader()
    inside = [cluster.get_primary("t"), next(it for it in cluster.voters if it is not leader)]
    outside = [node for node in [*cluster.voters, *cluster.caches] if node not in inside]
    # A new client has no refresh of its routing map pending, which could end the wait.
    table = cluster.api.connect().open_table("t")
    table.upsert([{"id": 1, "value": 0}])
    cluster.cut(inside, outside + [NetworkNode(CLIENT_ID, "client", {})] * IS_CONTROL)
    results = [attempt(lambda: table.upsert([{"id": 1, "value": it}]).version) for it in range(5)]
    finish(
        all(isinstance(version, int) and duration_s < 2 for version, duration_s in results),
        "each write lands within 2 s",
        f"versions and durations in s: {[(version, round(it, 2)) for version, it in results]}",
    )
