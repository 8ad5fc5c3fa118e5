# load: heavy
"""A cache node that is silent for 2 s deletes its only copies when it returns, and the empty
stand-ins keep the tables. First copies fill 76% of six nodes, so most tables have one copy.
`--control` omits the pause.
"""

import time

from support.harness import IS_CONTROL, finish
from support.placement import (
    cache_all_rows,
    connect_all,
    create_tables,
    list_replicas,
    measure_store_reads,
    pause_nodes,
    start_cluster,
    wait_until_copies_stop,
)

TABLE_COUNT, ROW_COUNT, PAUSE_S = 120, 3000, 2

with start_cluster(node_count=6, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    cache_all_rows(cluster, tables, ROW_COUNT)
    node = cluster.caches[0]
    table_names = [
        name for name, node_ids in list_replicas(cluster).items() if node_ids == [node["id"]]
    ]
    with pause_nodes([] if IS_CONTROL else [node]):
        time.sleep(PAUSE_S)
    time.sleep(5)
    wait_until_copies_stop(cluster)
    replicas = list_replicas(cluster)
    moved_count = sum(node["id"] not in replicas[name] for name in table_names)
    read_mib = measure_store_reads(cluster, tables, ROW_COUNT)

finish(
    read_mib <= 10,
    "after the node's return, fetches of all tables read at most 10 MiB from the store",
    f"they read {read_mib} MiB; {moved_count} of the {len(table_names)} tables whose only copy was on that node have left it",
)
