# load: timed
"""Three increments of one key are queued. The upload of the first is slow, and those of the other two
have finished. The client of the third closes its connection. It is not cancelled, and lands when the
first upload ends. With --control it directly follows the slow one, where it is cancelled.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish
from support.key_contention import set_store_latency

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster, ThreadPoolExecutor(2) as executor:
    table = cluster.connect().create_table("t", [{"id": 1, "total": 0}], primary_key="id")
    table.increment([{"id": 1, "total": 0}])
    set_store_latency(cluster, 4)
    increments = [executor.submit(table.increment, [{"id": 1, "total": 1}])]
    time.sleep(0.2)
    set_store_latency(cluster, 0)
    if not IS_CONTROL:
        increments.append(executor.submit(table.increment, [{"id": 1, "total": 1}]))
    time.sleep(0.2)
    amounts = pa.table({"id": [1], "total": [100]})
    error, _ = attempt(lambda: cluster.post("/v1/table/t/increment", amounts, timeout=0.5))
    assert isinstance(error, requests.Timeout), error
    time.sleep(1)
    assert table.get([1])["total"].to_pylist() == [0], "the first upload has ended early"
    for increment in increments:
        increment.result()
    time.sleep(1)
    (total,) = table.get([1])["total"].to_pylist()
    finish(
        total == len(increments),
        f"a total of {len(increments)}, without the 100 of the closed request",
        f"a total of {total}",
    )
