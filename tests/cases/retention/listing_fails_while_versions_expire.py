"""On a busy table that is older than its retention, `versions()` and a recursive gateway listing
fail with 404. With --control the retention is long, so no version expires.
"""

import threading
import time

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    get_location,
)
from support.lance_clients import connect_gateway, open_dataset

RETENTION_S, ROUND_COUNT = 8, 3


def upsert_until(table, is_done, first_key):
    while not is_done.is_set():
        table.upsert([{"id": first_key + int(time.time() * 1000) % 100}])


def count_listed_keys(cluster):
    pages = (
        connect_gateway(cluster)
        .get_paginator("list_objects_v2")
        .paginate(Bucket="pennon", Prefix=f"{get_location(cluster)}/")
    )
    return sum(page["KeyCount"] for page in pages)


with Cluster(*SMALL_CLUSTER, "--cache-set", "history_s=2") as cluster:
    call_route(
        cluster,
        "create",
        pa.table({"id": range(100)}),
        primary_key="id",
        retention_s=3600 if IS_CONTROL else RETENTION_S,
    )
    call_route(cluster, "tags/create", {"tag": "backup", "version": 1})
    table, is_done, results = cluster.connect().open_table("t"), threading.Event(), []
    writers = [
        threading.Thread(target=upsert_until, args=(table, is_done, 100 * index))
        for index in range(4)
    ]
    [writer.start() for writer in writers]
    for name, list_table in [
        ("versions()", lambda: len(open_dataset(cluster).versions())),
        ("recursive listing", lambda: count_listed_keys(cluster)),
    ] * ROUND_COUNT:
        time.sleep(RETENTION_S + 3)
        results.append((name, attempt(list_table)[0]))
    is_done.set()
    [writer.join() for writer in writers]
errors = [(name, result) for name, result in results if isinstance(result, Exception)]
finish(
    not errors,
    f"0 of {len(results)} listings fail",
    f"{len(errors)} fail: "
    + "; ".join(f"{name}: {str(error)[-260:]}" for name, error in dict(errors).items()),
)
