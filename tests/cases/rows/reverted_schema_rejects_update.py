"""A null column is added and dropped again while an update without a base version is in flight. The
update must land, but reads its rows under the intermediate schema and fails. The control keeps the
column.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, attempt, finish
from support.store_proxies import ProxiedCluster

with ProxiedCluster(*FAST_STORE, "--cache-nodes", 1) as cluster, ThreadPoolExecutor(2) as executor:
    table = cluster.connect().create_table(
        "memories", [{"id": 1, "count": 0, "text": "uncached text"}], "id"
    )
    may_put, may_get = threading.Event(), threading.Event()

    def delay_request(request):
        if "/shared/" in request.path:
            (may_put if request.command == "PUT" else may_get).wait()

    cluster.proxy.intercept_request = delay_request
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0], wait=False)
    may_put.set()
    table.append([{"id": 2, "count": 0, "text": "text"}])
    may_put.clear()
    dataset = table.snapshot().to_lance()
    executor.submit(table.update, [{"id": 2, "count": 1}])
    time.sleep(0.5)
    update = executor.submit(
        attempt, lambda: table.update([{"id": 1, "count": 2}, {"id": 2, "count": 2}])
    )
    time.sleep(0.5)
    dataset.add_columns(pa.field("unused", pa.string()))
    may_put.set()
    time.sleep(1)
    if not IS_CONTROL:
        table.snapshot().to_lance().drop_columns(["unused"])
    may_get.set()
    result, _ = update.result()
    finish(not isinstance(result, Exception), "the update lands", repr(result))
