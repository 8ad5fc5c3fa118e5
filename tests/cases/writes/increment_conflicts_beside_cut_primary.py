"""The link between two cache nodes is cut. Native clients increment one key on the primary, and a REST
client increments it through the other node. That increment loses all its attempts, and gets `Conflict`
although it has no base version. With --control no link is cut.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

THREAD_COUNT = 8

with start_cluster(cache_count=2) as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
    table = cluster.api.connect().create_table("t", [{"id": 1, "total": 0}], primary_key="id")
    time.sleep(2)
    primary, is_stopped = cluster.get_primary("t"), threading.Event()
    (replica,) = (node for node in cluster.caches if node is not primary)
    amounts = pa.table({"id": [1], "total": [1]})

    def run_increments():
        while not is_stopped.is_set():
            table.increment(amounts)

    for _ in range(THREAD_COUNT):
        executor.submit(run_increments)
    if not IS_CONTROL:
        cluster.cut([primary], [replica])
    time.sleep(2)
    result, _ = attempt(lambda: cluster.api.post("t/increment", amounts, replica.url, timeout_s=90))
    is_stopped.set()
    is_transient = getattr(result, "kind", None) in ("Unavailable", "Overloaded", "OutcomeUnknown")
    finish(
        isinstance(result, dict) or is_transient,
        "the increment lands or gets a transient error",
        result,
    )
