"""The clock of one of three cache nodes is 3 s ahead. An update that omits a column is in flight
while pylance backfills that column. It must get `Conflict`, but lands and leaves the column
computed from the old value. --control has no offset.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.clocks import restart_with_clock_offset
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish
from support.lance_clients import open_dataset
from support.store_proxies import StoreProxy

OFFSET_S, NODE_COUNT = (-10, 2) if "--slow-clock" in sys.argv else (3, 3)
received_event, release_event = threading.Event(), threading.Event()


def delay_row_upload(method, path, body, headers):
    if method == "PUT" and "/shared/" in path:
        received_event.set()
        release_event.wait(2)


with (
    Cluster("--catalog-nodes", 1, "--cache-nodes", NODE_COUNT, *FAST_STORE) as cluster,
    ThreadPoolExecutor(1) as executor,
):
    proxy = StoreProxy(cluster)
    for node in cluster.caches:
        offset_s = OFFSET_S if node is cluster.caches[0] and not IS_CONTROL else 0
        restart_with_clock_offset(cluster, node, offset_s, "--store-endpoint", proxy.endpoint)
    for index in range(24):
        cluster.connect().create_table(f"t{index}", [{"id": 1, "price": 10}], primary_key="id")
    time.sleep(10 * (OFFSET_S < 0))
    stale_rows, outcomes, proxy.intercept = [], [], delay_row_upload
    for index in range(24):
        table = cluster.connect().open_table(f"t{index}")
        received_event.clear(), release_event.clear()
        update = executor.submit(attempt, lambda: table.update([{"id": 1, "price": 500}]))
        assert received_event.wait(10)
        open_dataset(cluster, f"t{index}").add_columns({"doubled": "price * 2"})
        release_event.set()
        outcomes.append(type(update.result()[0]).__name__)
        stale_rows += [
            row for row in table.get([1]).to_pylist() if row["doubled"] != 2 * row["price"]
        ]
finish(
    not stale_rows,
    "24 ConflictErrors, and doubled == 2 * price",
    f"{outcomes.count('ConflictError')} ConflictErrors; {len(stale_rows)} stale rows: {stale_rows[:1]}",
)
