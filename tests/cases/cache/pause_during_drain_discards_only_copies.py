# load: heavy
"""A draining cache node that is silent for 1.5 s loses all its tables at once, and `pennon drain`
reports success although the targets have copied little. First copies fill 70% of six nodes, so most
tables have one copy. `--control` omits the pause.
"""

import concurrent.futures
import time

from support.harness import IS_CONTROL, finish
from support.placement import (
    cache_all_rows,
    connect_all,
    create_tables,
    measure_store_reads,
    pause_nodes,
    run_json_command,
    start_cluster,
    wait_until_copies_stop,
)

TABLE_COUNT, ROW_COUNT, PAUSE_S = 110, 3000, 1.5


def is_draining(status):
    return any(row["is_draining"] for row in status["cache_nodes"])


with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    node, other_nodes = cluster.caches[3], cluster.caches[:3]
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        drain = pool.submit(cluster.cli, "drain", str(node["id"]))
        while not (
            drain.done() or is_draining(run_json_command(cluster, "status", nodes=other_nodes))
        ):
            time.sleep(0.02)
        with pause_nodes([] if IS_CONTROL else [node]):
            time.sleep(PAUSE_S)
        assert drain.result().returncode == 0, drain.result().stderr
    time.sleep(5)
    wait_until_copies_stop(cluster)
    read_mib = measure_store_reads(cluster, tables, ROW_COUNT)

finish(
    read_mib <= 20,
    "after the drain, fetches of all tables read at most 20 MiB from the store",
    f"they read {read_mib} MiB",
)
