"""No voter reaches the store, so a delete waits for the ownership lease. The operator revokes its API
key, and sees the row intact. When the store returns, the delete lands.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    create_key,
    finish,
    format_result,
)
from support.store_proxies import start_store_proxy

OWNERSHIP_LEASE_S = 8

with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as pool:
    proxy = start_store_proxy(cluster, cluster.catalogs[0])
    api_key = create_key(cluster, "app", "write", name="app")
    table = cluster.connect().create_table("app$t", [{"id": 1}], primary_key="id")
    application_table = cluster.connect(api_key).open_table("app$t")
    store_returned = threading.Event()
    if not IS_CONTROL:
        proxy.intercept = lambda *request: store_returned.wait(60) and None
        time.sleep(OWNERSHIP_LEASE_S + 1)
    deletion = pool.submit(attempt, lambda: application_table.delete(keys=[1]))
    time.sleep(0.5)
    cluster.post("/v1/api-keys/app", method="DELETE").raise_for_status()
    row_count = table.describe().row_count
    store_returned.set()
    result = deletion.result()[0]
    final_row_count = table.describe().row_count
    finish(
        final_row_count == row_count,
        f"{row_count} rows, as after the revocation",
        f"{final_row_count} rows; the delete returned {format_result(result)}",
    )
