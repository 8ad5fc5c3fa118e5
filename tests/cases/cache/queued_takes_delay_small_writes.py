"""60 clients repeat a REST take of 65,000 cold rows on a node of 256 MiB. Queued takes keep the memory of
their requests, so one-row writes to another table wait for seconds. With --control there are 2 clients.
"""

import json
import os
import statistics
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, empty_caches, finish

ROW_COUNT, CLIENT_COUNT = 200_000, 2 if IS_CONTROL else 60
MEMORY_BYTES = "256MiB"
take = json.dumps({"row_ids": list(range(0, 195_000, 3)), "columns": ["id"]})
stop_event = threading.Event()


def take_rows():
    while not stop_event.wait(0.2):
        attempt(lambda: cluster.post("/v1/table/t/take", take))


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", MEMORY_BYTES) as cluster:
    rows = pa.table({"id": range(ROW_COUNT), "value": [os.urandom(1000) for _ in range(ROW_COUNT)]})
    cluster.connect().create_table("t", rows, "id")
    other_table = cluster.connect().create_table("other", rows[:1], "id")
    empty_caches(cluster)
    other_table.upsert(rows[:1])
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=take_rows, daemon=True).start()
    time.sleep(1)
    deadline, results = time.time() + 20, []
    while time.time() < deadline:
        results.append(attempt(lambda: other_table.upsert(pa.table({"id": [0], "value": [b"a"]}))))
    stop_event.set()
latencies = [elapsed_s for _, elapsed_s in results]
errors = {str(result) for result, _ in results if isinstance(result, Exception)}
finish(
    max(latencies) < 4,
    "one-row writes take under 4 s",
    f"{len(results)} writes, median {statistics.median(latencies):.2f} s, maximum {max(latencies):.2f} s, errors {errors}",
)
