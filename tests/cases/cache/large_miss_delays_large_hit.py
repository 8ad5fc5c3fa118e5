# load: heavy
"""A take of 90 MB lacks one row while the store fails. It holds its other rows in the pool `large`,
so a take of 30 MB of cached rows waits until the miss has failed. With --control the first take
names only the missing row.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, empty_caches, finish

ROW_COUNT, HIT_ROW_COUNT = 900, 300


def build_rows(row_count):
    return pa.table({"data": [os.urandom(100_000) for _ in range(row_count)]})


def take_rows(row_ids):
    return cluster.post("/v1/table/t/take", {"row_ids": list(row_ids)})


def set_error_rate(error_rate):
    store = cluster.ready["store"]
    requests.put(
        f"{store['endpoint']}/_control/behavior",
        json={"error_rate": error_rate},
        headers={"Authorization": f"Bearer {store['secret_access_key']}"},
    ).raise_for_status()


with Cluster(
    "--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", "320MiB", *FAST_STORE
) as cluster:
    cluster.connect().create_table("t", build_rows(ROW_COUNT))
    empty_caches(cluster)
    table = cluster.connect().open_table("t")
    row_ids = table.append(build_rows(ROW_COUNT)).row_ids
    table.take(row_ids)
    set_error_rate(1.0)
    with ThreadPoolExecutor(1) as executor:
        miss_ids = [0] if IS_CONTROL else [0, *row_ids]
        miss = executor.submit(take_rows, miss_ids)
        time.sleep(2)
        hit = take_rows(row_ids[:HIT_ROW_COUNT])
        set_error_rate(0.0)
    is_complete = miss.result().ok and (
        pa.ipc.open_stream(miss.result().content).read_all()["data"].to_pylist()
        == table.take(miss_ids)["data"].to_pylist()
    )
finish(
    hit.ok and is_complete,
    "the hit is answered while the miss waits, which then gets its rows",
    f"the hit got {hit.status_code} after {hit.elapsed}, and the miss {miss.result().status_code}",
)
