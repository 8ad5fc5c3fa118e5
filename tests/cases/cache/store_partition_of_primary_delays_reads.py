"""One of three cache nodes gets no replies from the store. The healthy nodes ask it to load the
extents of its tables, and wait until its requests to the store time out, so each cold take lasts
10 s or more. They must read the store themselves. In the control the store answers every node.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, empty_caches, finish
from support.store_proxies import start_store_proxy

TABLE_NAMES = [f"t{index}" for index in range(6)]
ROW_COUNT, TAKE_TIMEOUT_S = 6000, 7
is_store_reachable = threading.Event()


def delay_request(*_):
    is_store_reachable.wait()


def take_cold_rows(name, node, row_ids):
    """Returns the duration in seconds, or the error."""
    path, body = f"/v1/table/{name}/take", {"row_ids": list(row_ids)}
    error, duration_s = attempt(
        lambda: cluster.post(path, body, url=node["url"], timeout=TAKE_TIMEOUT_S).raise_for_status()
    )
    return type(error).__name__ if error else round(duration_s, 1)


with Cluster("--catalog-nodes", 1, "--cache-nodes", 3, *FAST_STORE) as cluster:
    for name in TABLE_NAMES:
        rows = pa.table({"data": [os.urandom(4000) for _ in range(ROW_COUNT)]})
        cluster.connect().create_table(name, rows)
    empty_caches(cluster)
    proxy = start_store_proxy(cluster, cluster.caches[0])
    if not IS_CONTROL:
        proxy.intercept = delay_request
    outcomes = []
    with ThreadPoolExecutor(2 * len(TABLE_NAMES)) as executor:
        for row_ids in [[0], [ROW_COUNT - 1], range(0, ROW_COUNT, 20)]:
            futures = [
                executor.submit(take_cold_rows, name, node, row_ids)
                for name in TABLE_NAMES
                for node in cluster.caches[1:]
            ]
            outcomes += [future.result() for future in futures]
    is_store_reachable.set()
finish(
    all(isinstance(outcome, float) for outcome in outcomes),
    f"each take on a healthy node is answered within {TAKE_TIMEOUT_S} s",
    outcomes,
)
