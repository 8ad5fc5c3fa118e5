# load: heavy
"""After a crash of all cache nodes, the first to start gets every fetch, and replaces its second copies
by other nodes' tables. The loss of another zone then reads the store. `--control` pauses the fetches
during the restart.
"""

import os
import signal
import threading
import time

from support.harness import IS_CONTROL, MIB, finish
from support.placement import (
    Traffic,
    cache_all_rows,
    connect_all,
    create_tables,
    list_replicas,
    measure_zone_loss,
    read_metrics,
    start_cluster,
)

TABLE_COUNT, ROW_COUNT, START_DELAY_S = 60, 3000, 2.5

with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    first_node, *other_nodes = cluster.caches

    def measure_live_mib():
        return round(read_metrics(first_node)["cache_disk_live_bytes"] / MIB)

    earlier_mib, is_restarted = measure_live_mib(), threading.Event()

    def fetch_rows(generator):
        if IS_CONTROL:
            is_restarted.wait()
        tables[generator.integers(TABLE_COUNT)].take(generator.integers(0, ROW_COUNT, 10).tolist())

    time.sleep(2)
    with Traffic(fetch_rows, rate=500, thread_count=32):
        for node in cluster.caches:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(3)
        cluster.start(first_node, wait=False)
        time.sleep(START_DELAY_S)
        for node in other_nodes:
            cluster.start(node, wait=False)
        time.sleep(5 if IS_CONTROL else 0)
        is_restarted.set()
        time.sleep(25)
    later_mib, replicas = measure_live_mib(), list_replicas(cluster)
    zones = {node["id"]: node["zone"] for node in cluster.caches}
    primary_zones = [
        zones[node_ids[0]] for node_ids in replicas.values() if node_ids[1:] == [first_node["id"]]
    ]
    zone = max(["zone-2", "zone-3"], key=primary_zones.count)
    uncached_count, cached_count, read_mib = measure_zone_loss(cluster, zone, tables, ROW_COUNT)

finish(
    read_mib <= 5,
    f"without {zone}, the tables that are listed in another zone read at most 5 MiB from the store",
    f"status counted {uncached_count} uncached tables; the other {cached_count} read {read_mib} MiB; "
    f"the first node's live bytes went from {earlier_mib} to {later_mib} MiB",
)
