"""One of three cache nodes gets no replies from the store, while cold rows are being fetched. Its
loads queue, so it refuses misses with `Overloaded`. `forward_fetch` takes that for
the answer, and the two healthy nodes refuse the cold rows of its tables too, for as long as the
fault lasts. They must load the rows themselves (any node answers any request). In the
control the store answers every node.
"""

import contextlib
import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, empty_caches, finish
from support.store_proxies import start_store_proxy

TABLE_NAMES = [f"t{index}" for index in range(6)]
ROW_COUNT, WARM_UP_S, DURATION_S = 20_000, 5, 20
# A refusal is immediate, so the bug gives over 200. An answer may take many seconds.
MAX_REFUSAL_COUNT = 20
is_store_reachable, is_finished = threading.Event(), threading.Event()


def delay_request(*_):
    is_store_reachable.wait()


def take_natively(name):
    table = cluster.connect().open_table(name)
    while not is_finished.wait(0.1):
        attempt(lambda: table.take(random.sample(range(ROW_COUNT), 5)))


def take_from_node(name, node):
    while not is_finished.wait(0.1):
        body = {"row_ids": random.sample(range(ROW_COUNT), 5)}
        with contextlib.suppress(requests.Timeout):
            response = cluster.post(f"/v1/table/{name}/take", body, url=node["url"], timeout=12)
            if time.time() > started_at + WARM_UP_S and not is_finished.is_set():
                outcomes[name]["ok" if response.ok else response.json()["error"]] += 1


outcomes = {name: Counter() for name in TABLE_NAMES}
with Cluster(
    "--catalog-nodes", 1, "--cache-nodes", 3, "--memory-bytes", "256MiB", *FAST_STORE
) as cluster:
    for name in TABLE_NAMES:
        rows = pa.table({"data": [os.urandom(4000) for _ in range(ROW_COUNT)]})
        cluster.connect().create_table(name, rows)
    empty_caches(cluster)
    proxy = start_store_proxy(cluster, cluster.caches[0])
    if not IS_CONTROL:
        proxy.intercept = delay_request
    started_at, futures = time.time(), []
    with ThreadPoolExecutor(5 * len(TABLE_NAMES)) as executor:
        for name in TABLE_NAMES:
            futures += [executor.submit(take_natively, name) for _ in range(3)]
            futures += [executor.submit(take_from_node, name, it) for it in cluster.caches[1:]]
        time.sleep(DURATION_S)
        is_finished.set()
        is_store_reachable.set()
    for future in futures:
        future.result()
finish(
    all(counts.total() - counts["ok"] <= MAX_REFUSAL_COUNT for counts in outcomes.values())
    and all(counts["ok"] > counts.total() / 2 for counts in outcomes.values()),
    f"the healthy nodes answer most takes of each table, and refuse at most {MAX_REFUSAL_COUNT}",
    {name: dict(counts) for name, counts in outcomes.items()},
)
