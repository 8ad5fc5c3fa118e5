"""Six S3 clients list `data/` of six tables through one idle node. Each table has a few native appends of 12,000
keys, whose deltas exceed 1 MiB and are no longer in the node's history. The listings hang for 30 s, and some fail
with SlowDown. Meanwhile every read of an old version on that node waits, also for other tables.

A listing's suspended reads hold permits of `VersionReadLimit`, while it waits for another.
With --control the listings are serial.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    restart_cache_nodes,
)
from support.lance_clients import connect_gateway, open_dataset

BULK_ROW_COUNT = 12_000
TABLE_NAMES = [f"t{index}" for index in range(6)]


def list_files(name):
    bucket, location = locations[name]
    return attempt(
        lambda: gateways[name].list_objects_v2(Bucket=bucket, Prefix=f"{location}/data/")[
            "KeyCount"
        ]
    )


with Cluster(*SMALL_CLUSTER, "--cache-set=history_s=1") as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    client, generator = cluster.connect(), np.random.default_rng(0)
    for name in [*TABLE_NAMES, "other"]:
        table = client.create_table(name, [{"id": "first"}], primary_key="id")
        for index in range(90):
            row_count = BULK_ROW_COUNT if index % 20 == 10 and name != "other" else 1
            table.append(pa.table({"id": [generator.bytes(64).hex() for _ in range(row_count)]}))
    restart_cache_nodes(cluster)
    locations = {
        name: call_route(cluster, "describe", name=name)["location"].split("/", 3)[2:]
        for name in TABLE_NAMES
    }
    gateways = {name: connect_gateway(cluster, name) for name in TABLE_NAMES}
    time.sleep(3)
    with ThreadPoolExecutor(1 if IS_CONTROL else len(TABLE_NAMES)) as executor:
        for round_index in range(8):
            futures = [executor.submit(list_files, name) for name in TABLE_NAMES]
            time.sleep(1.1)
            read = attempt(lambda: open_dataset(cluster, "other", round_index + 1).count_rows())
            results = [future.result() for future in futures] + [read]
            print(
                [f"{duration_s:.2f} s: {format_result(result)}" for result, duration_s in results]
            )
            if has_failed := any(isinstance(it, Exception) or it_s > 20 for it, it_s in results):
                break
finish(
    not has_failed,
    "6 listings and a pinned read of another table, each within 20 s",
    "the last line above",
)
