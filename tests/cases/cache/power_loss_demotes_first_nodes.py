# load: heavy
"""After a crash of all nodes, each table is left with one replica: the last of its nodes to start.
Six cache nodes start with their disks, 100 ms apart, and each that joins is taken off its tables in
favour of nodes that have not joined. `--control` leaves the voters running.
"""

import os
import signal
import time

from support.harness import IS_CONTROL, finish
from support.placement import (
    Traffic,
    cache_all_rows,
    connect_all,
    create_tables,
    get_uncached_table_counts,
    run_json_command,
    start_cluster,
)

TABLE_COUNT, ROW_COUNT, START_INTERVAL_S = 300, 100, 0.1

with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    assert not any(get_uncached_table_counts(cluster).values()), (
        "the set-up failed: a table has one copy"
    )
    voters = [] if IS_CONTROL else cluster.catalogs
    for node in cluster.caches + voters:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(3)
    for node in voters:
        cluster.start(node, wait=False)
    single_counts = []

    def count_single_copies(_):
        status = run_json_command(cluster, "status", nodes=cluster.caches[:2])
        if all(node["is_reachable"] for node in status["cache_nodes"]):
            single_counts.append(
                sum(loss["uncached_table_count"] or 0 for loss in status["zone_losses"])
            )

    time.sleep(0.3)
    with Traffic(count_single_copies, rate=40, thread_count=4):
        for node in cluster.caches:
            cluster.start(node, wait=False)
            time.sleep(START_INTERVAL_S)
        time.sleep(8)
    assert single_counts, (
        "the set-up failed: pennon status never listed all cache nodes as reachable"
    )

# One node that warms again, as the last to join may, accounts for a third of the tables.
finish(
    max(single_counts) <= TABLE_COUNT / 2,
    "while all cache nodes count as reachable, at least half of the tables keep replicas in two zones",
    f"up to {max(single_counts)} of {TABLE_COUNT} tables had one replica",
)
