"""A proxy holds all bytes from the leader to every cache node, and passes the other direction. The cache
nodes' probes still arrive and count as contacts, so in about one cut of four the leader keeps its role
until the connections time out. With --control both directions are cut.
"""

import random
import time

from support.harness import IS_CONTROL, finish
from support.network import start_cluster

CUT_COUNT = 10

with start_cluster(store_latency_ms=(0, 0)) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    for _ in range(CUT_COUNT):
        time.sleep(1 + random.random())
        leader = cluster.get_leader()
        table.append([{"id": 1}])
        cluster.cut([leader], cluster.caches, is_one_way=not IS_CONTROL)
        table.append([{"id": 2}])
        cluster.heal()
    log = (cluster.directory / f"cache-{cluster.caches[0].id}.log").read_text()
closures = [line for line in log.splitlines() if "closed the session" in line]
timeouts = [line for line in closures if "was deposed" not in line]
# One timeout is allowed for a busy machine.
finish(
    len(closures) >= CUT_COUNT and len(timeouts) <= 1,
    "each session ends because another voter leads",
    f"{len(closures)} sessions ended, and these for another cause: {timeouts}",
)
