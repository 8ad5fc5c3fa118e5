"""The clock of one of two cache nodes is 100 s behind for 70 s. A version with a retention of 60 s
is then replaced, and the clock is corrected. The version expires within seconds. With --control the
clock is right.
"""

import time

import pyarrow as pa
from support.clocks import restart_with_clock_offset
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import open_dataset

RETENTION_S = 60

with Cluster("--catalog-nodes", 3, "--cache-nodes", 2, *FAST_STORE) as cluster:
    node, slow_node = cluster.caches
    cluster.url = node["url"]
    cluster.connect().create_table("t", [{"id": 1}, {"id": 2}], primary_key="id")
    assert cluster.cli("retention", "t", str(RETENTION_S)).returncode == 0
    call_route(cluster, "insert", pa.table({"id": [3]}))
    restart_with_clock_offset(cluster, slow_node, 0 if IS_CONTROL else -100)
    time.sleep(RETENTION_S + 10)
    replaced_at, dataset = time.time(), open_dataset(cluster)
    for index in range(4):
        dataset.update_config({"index": str(index)})
    version = dataset.version - 2
    print(
        f"the head is dated {dataset.versions()[-1]['timestamp'].timestamp() - replaced_at:+.0f} s from its commit"
    )
    restart_with_clock_offset(cluster, slow_node, 0)
    time.sleep(25)  # Only archived versions expire.
    result, _ = attempt(
        lambda: call_route(cluster, "tags/create", {"tag": "before", "version": version})
    )
    elapsed_s = time.time() - replaced_at
finish(
    not isinstance(result, Exception),
    f"version {version} can be tagged for {RETENTION_S} s",
    f"{elapsed_s:.0f} s after its replacement: {format_result(result)}",
)
