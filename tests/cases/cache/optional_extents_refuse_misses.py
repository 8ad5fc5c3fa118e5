"""A node of 256 MiB with a full cache gets 20 takes a second, each of one row of another 4 MB file. Its
credit pays for more whole files than its memory for loads holds. They queue, so it refuses misses at
under 10 reads of the store a second. With --control it gets one take a second.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, call_route, finish
from support.lance_clients import Bucket

LOCATION, FILE_COUNT, FILE_ROW_COUNT, ROW_BYTES = "existing/t.lance", 80, 1000, 3900
NODE_OPTIONS = ["--memory-bytes", "256MiB", "--disk-bytes", "128MiB"]

generator = np.random.default_rng(0)
values = [generator.bytes(ROW_BYTES) for _ in range(FILE_ROW_COUNT)]
rows = pa.concat_tables(FILE_COUNT * [pa.table({"value": values})])


def take_row(file_index):
    return cluster.post("/v1/table/t/take", {"row_ids": [file_index * FILE_ROW_COUNT]})


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *NODE_OPTIONS, *FAST_STORE) as cluster:
    options = {"max_rows_per_file": FILE_ROW_COUNT, "enable_stable_row_ids": True}
    Bucket(cluster).write_dataset(rows, LOCATION, **options)
    call_route(cluster, "register", {"location": LOCATION})
    for file_index in range(FILE_COUNT // 2):
        take_row(file_index).raise_for_status()
    store = cluster.ready["store"]
    requests.put(
        f"{store['endpoint']}/_control/behavior",
        json={"latency_ms": [400, 400], "error_rate": 0.0},
        headers={"Authorization": f"Bearer {store['secret_access_key']}"},
        timeout=20,
    ).raise_for_status()
    with ThreadPoolExecutor(FILE_COUNT) as pool:
        futures = []
        for file_index in range(FILE_COUNT // 2, FILE_COUNT):
            futures.append(pool.submit(take_row, file_index))
            time.sleep(1 if IS_CONTROL else 0.05)
errors = [future.result().text for future in futures if not future.result().ok]
finish(not errors, "every take is answered", f"{len(errors)} errors: {set(errors)}")
