# load: heavy
"""A drained cache node counts the byte pages of earlier Lance scans as live for good, although it holds
no table. `--control` omits the scans.
"""

import time

from support.harness import IS_CONTROL, MIB, finish
from support.placement import connect_all, create_tables, read_metrics, start_cluster

TABLE_COUNT, ROW_COUNT, MAX_LIVE_MIB = 12, 3000, 3

with start_cluster(node_count=3, disk_mib=256, memory_mib=192) as cluster:
    tables = create_tables(connect_all(cluster), TABLE_COUNT, ROW_COUNT)
    for table in [] if IS_CONTROL else tables:
        assert table.snapshot().to_lance().to_table().num_rows == ROW_COUNT
    node = cluster.caches[2]
    drain = cluster.cli("drain", str(node["id"]))
    assert drain.returncode == 0, drain.stderr
    deadline, live_mib = time.time() + 30, float("inf")
    while live_mib > MAX_LIVE_MIB and time.time() < deadline:
        time.sleep(2)
        live_mib = read_metrics(node).get("cache_disk_live_bytes", float("inf")) / MIB

finish(
    live_mib <= MAX_LIVE_MIB,
    f"the drained node has at most {MAX_LIVE_MIB} MiB of live pages",
    f"it has {live_mib:.0f} MiB",
)
