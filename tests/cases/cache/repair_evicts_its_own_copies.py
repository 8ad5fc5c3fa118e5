# load: heavy
"""On nearly full disks of 256 MiB, each repair of a second copy evicts another, so the nodes write many
times what is committed. `--control` gives the nodes larger disks.
"""

import time

import numpy as np
from support.harness import IS_CONTROL, MIB, finish
from support.placement import (
    build_rows,
    connect_all,
    create_tables,
    start_cluster,
    sum_metric,
    wait_until_copies_stop,
)

TABLE_COUNT, ADDED_COUNT, ROW_COUNT = 310, 60, 700
NAMES = [
    "written_file_bytes_total",
    "cache_disk_written_bytes_total",
    "warmed_bytes_total",
    "cache_disk_evictions_total",
]

with start_cluster(node_count=6, disk_mib=384 if IS_CONTROL else 256, memory_mib=192) as cluster:
    database = connect_all(cluster)
    create_tables(database, TABLE_COUNT, ROW_COUNT)
    wait_until_copies_stop(cluster, quiet_s=3, timeout_s=30)

    def read_counters():
        return np.array([sum_metric(cluster.caches, name) for name in NAMES])

    earlier_counters = read_counters()
    for index in range(ADDED_COUNT):
        due_at = time.time() + 0.5
        database.create_table(f"added{index}", build_rows(range(ROW_COUNT)), primary_key="id")
        time.sleep(max(0, due_at - time.time()))
    time.sleep(10)
    committed_bytes, written_bytes, copied_bytes, eviction_count = (
        read_counters() - earlier_counters
    )

finish(
    written_bytes <= 5 * committed_bytes,
    "the cache disks write at most 5 bytes for each byte committed; two copies need 2",
    f"they wrote {written_bytes / committed_bytes:.1f}: {written_bytes / MIB:.0f} MiB for {committed_bytes / MIB:.0f} MiB, "
    f"with {copied_bytes / MIB:.0f} MiB copied between nodes and {eviction_count:.0f} evictions",
)
