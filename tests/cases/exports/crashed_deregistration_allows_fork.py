"""The cache node is killed in a deregistration and restarted. Once the table takes native writes
again, pylance 15 appends straight in the bucket: it is acknowledged, and Pennon never shows its
row. With --control nothing is deregistered.
"""

import threading
import time

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    get_location,
    wait_until,
)
from support.lance_clients import Bucket, open_dataset


def append_rows():
    while not stop_event.wait(0.5):
        response, _ = attempt(lambda: cluster.post("/v1/table/t/insert", pa.table({"id": [3]})))
        if getattr(response, "ok", False):
            native_versions.append(response.json()["version"])


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    bucket, node, stop_event, native_versions = (
        Bucket(cluster),
        cluster.caches[0],
        threading.Event(),
        [],
    )
    call_route(cluster, "create", pa.table({"id": [1]}))
    location, version = (
        get_location(cluster),
        call_route(cluster, "insert", pa.table({"id": [2]}))["version"],
    )
    if not IS_CONTROL:
        threading.Thread(
            target=attempt, args=(lambda: cluster.post("/v1/table/t/deregister", {}),), daemon=True
        ).start()
        deadline = time.time() + 30
        while (
            not bucket.list_keys(f"{location}/_versions/{2**64 - 1 - version}.manifest")
            and time.time() < deadline
        ):
            pass
    cluster.kill(node)
    cluster.start(node)
    if not cluster.post("/v1/table/t/describe", {}).ok:
        finish(True, "no fork", "the table left the catalog before the crash")
    threading.Thread(target=append_rows, daemon=True).start()
    assert wait_until(lambda: native_versions, 60), (
        "the table accepts no write 60 s after the crash"
    )
    time.sleep(30)
    result, _ = attempt(
        lambda: bucket.write_dataset(pa.table({"id": [99]}), location, mode="append").version
    )
    stop_event.set()
    row_count = open_dataset(cluster).count_rows("id = 99")
finish(
    isinstance(result, Exception) or row_count == 1,
    "the direct append is refused, or its row is in the table",
    f"direct append: {format_result(result)}; native versions {native_versions[0]} to {native_versions[-1]}; rows with its id: {row_count}",
)
