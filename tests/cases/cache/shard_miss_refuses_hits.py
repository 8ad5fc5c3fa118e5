"""Four large REST takes miss on another shard of a large table, while the store is slow. Takes of
200 cached rows of another table are then refused with `Overloaded`. With --control the same takes
miss on the node's own shard.
"""

import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

BATCH_ROW_COUNT, LARGE_TAKE_ROW_COUNT = 1 << 17, 5000
generator = np.random.default_rng(0)


def build_rows(row_count, dimension):
    return pa.table(
        {
            "vector": pa.FixedSizeListArray.from_arrays(
                generator.random(row_count * dimension, dtype=np.float32), dimension
            )
        }
    )


def count_outcomes(cluster):
    """Returns None, before any large take, if no node holds `small` and only some shards."""

    def take_rows(node, name, row_ids):
        return cluster.post(f"/v1/table/{name}/take", {"row_ids": list(row_ids)}, url=node["url"])

    def is_forwarded(node, name, row_id):
        count = cluster.metric(node, "pennon_forwarded_fetches_total")
        take_rows(node, name, [row_id]).raise_for_status()
        return cluster.metric(node, "pennon_forwarded_fetches_total") > count

    database = cluster.connect()
    database.create_table("small", build_rows(200, 768))
    large_table = database.create_table("large", build_rows(BATCH_ROW_COUNT, 24))
    # Two copies of every shard would not fit.
    for _ in range(23):
        large_table.append(build_rows(BATCH_ROW_COUNT, 24))
    time.sleep(15)
    for node in cluster.caches:
        cluster.kill(node)
    for node in cluster.caches:
        cluster.start(node, wait=False)
    time.sleep(10)
    # The planner decides when the table is split, and which node gets each shard.
    for node in cluster.caches * 10:
        copies = json.loads(cluster.cli("placement", "large", "--json").stdout)
        first_ids = {copy["first_row_id"] for copy in copies}
        first_ids = {row_id for row_id in first_ids if row_id < 23 * BATCH_ROW_COUNT}
        own_ids = {copy["first_row_id"] for copy in copies if copy["node_id"] == node["id"]}
        own_ids, remote_ids = sorted(first_ids & own_ids), sorted(first_ids - own_ids)
        if min(len(own_ids), len(remote_ids)) >= 4 and not is_forwarded(node, "small", 0):
            break
        time.sleep(1)
    else:
        return None
    take_rows(node, "small", range(200)).raise_for_status()
    store = cluster.ready["store"]
    requests.put(
        f"{store['endpoint']}/_control/behavior",
        json={"latency_ms": [200, 200], "error_rate": 0.0},
        headers={"Authorization": f"Bearer {store['secret_access_key']}"},
    ).raise_for_status()
    outcomes = collections.Counter()
    with ThreadPoolExecutor() as executor:
        misses = []
        for start in (own_ids if IS_CONTROL else remote_ids)[:4]:
            misses.append(
                executor.submit(
                    take_rows, node, "large", range(start, start + LARGE_TAKE_ROW_COUNT)
                )
            )
            time.sleep(0.05)
        while not all(miss.done() for miss in misses):
            response = take_rows(node, "small", range(200))
            outcomes["answered" if response.ok else response.json()["message"]] += 1
            time.sleep(0.01)
    print("status codes of the large takes:", [miss.result().status_code for miss in misses])
    return outcomes


for _ in range(4):
    with Cluster(
        "--catalog-nodes", 1, "--cache-nodes", 2, "--memory-bytes", "320MiB", *FAST_STORE
    ) as cluster:
        outcomes = count_outcomes(cluster)
    if outcomes is not None:
        break
assert outcomes is not None, "a node must hold only some shards"
finish(set(outcomes) == {"answered"}, "every take of cached rows is answered", dict(outcomes))
