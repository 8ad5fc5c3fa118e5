# load: heavy
"""A drain does not end while its target cannot keep an extent that the source has in RAM. A row of
5 MiB exceeds a region of a 512 MiB disk tier, so the target drops each copy of it. The target has free
bytes, so it never counts as full, and the planner waits for it to cover the shard.
With --control the rows have 1 MiB.
"""

import os
import subprocess
import time

from support.harness import BINARY, FAST_STORE, IS_CONTROL, MIB, Cluster, attempt, finish
from support.placement import Traffic, connect_all, create_tables, list_replicas

LARGE_TABLE_COUNT, VALUE_BYTES, TIMEOUT_S = 6, MIB if IS_CONTROL else 5 * MIB, 45
ROW_COUNT = 5000
SIZES = ["--disk-bytes", "512MiB", "--memory-bytes", "256MiB"]

with Cluster("--catalog-nodes", 1, "--cache-nodes", 3, *SIZES, *FAST_STORE) as cluster:
    database = connect_all(cluster)
    # They fill the RAM tiers, so that a copy goes to the disk alone.
    for table in create_tables(database, 14, ROW_COUNT) * 3:
        for start in range(0, ROW_COUNT, 100):
            table.take(list(range(start, start + 100)))
    tables = [
        database.create_table(f"large{index}", [{"id": 0, "value": os.urandom(VALUE_BYTES)}], "id")
        for index in range(LARGE_TABLE_COUNT)
    ]
    with Traffic(lambda generator: tables[generator.integers(len(tables))].take([0]), 80, 4):
        time.sleep(8)
        node_id = list_replicas(cluster)["large0"][0]
        environment = {**os.environ, "PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
        command = [BINARY, "drain", str(node_id)]
        result, duration_s = attempt(
            lambda: subprocess.run(
                command, env=environment, capture_output=True, check=True, timeout=TIMEOUT_S
            )
        )
        names = [name for name, node_ids in list_replicas(cluster).items() if node_id in node_ids]

finish(
    not isinstance(result, Exception),
    f"`pennon drain` ends within {TIMEOUT_S} s",
    f"after {duration_s:.0f} s node {node_id} holds {names}",
)
