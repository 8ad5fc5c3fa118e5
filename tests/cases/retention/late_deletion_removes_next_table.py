"""The store delays one DELETE of a dropped table's final deletion by 8 s. The leader's retry succeeds after
its 5 s timeout and frees the location. A backup is copied there and registered, and the delayed
request then deletes its data file. With --control the store delays nothing.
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
    format_result,
    wait_until,
)
from support.lance_clients import Bucket, open_dataset
from support.store_proxies import start_store_proxy

LOCATION, DELAY_S, received_event = "existing/t.lance", 0 if IS_CONTROL else 8, threading.Event()


def delay_first_deletion(method, path, body, headers):
    if (
        method in ("DELETE", "POST")
        and f"{LOCATION}/data/".encode() in path.encode() + body
        and not received_event.is_set()
    ):
        received_event.set()
        time.sleep(DELAY_S)


with Cluster(*SMALL_CLUSTER) as cluster:
    # These settings only shorten the wait for the final deletion.
    proxy = start_store_proxy(
        cluster, cluster.catalogs[0], "--transaction-lifetime-s=10", "--cleanup-interval-ms=1000"
    )
    bucket, proxy.intercept = Bucket(cluster), delay_first_deletion
    bucket.write_dataset(pa.table({"id": [1, 2, 3]}), LOCATION)
    backup = {
        key: bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read()
        for key in bucket.list_keys(LOCATION)
    }
    call_route(cluster, "register", {"location": LOCATION})
    result = cluster.cli("retention", "t", "0")
    assert result.returncode == 0, result.stderr
    call_route(cluster, "drop")
    assert received_event.wait(120)
    assert wait_until(lambda: not bucket.list_keys(f"{LOCATION}/data/"), 60)
    for key, contents in backup.items():
        bucket.client.put_object(Bucket=bucket.name, Key=key, Body=contents)
    is_registered = wait_until(
        lambda: cluster.post("/v1/table/t/register", {"location": LOCATION}).ok, 60
    )
    time.sleep(DELAY_S)
    result, _ = attempt(lambda: open_dataset(cluster).to_table()["id"].to_pylist())
    keys = bucket.list_keys(LOCATION)
finish(
    result == [1, 2, 3] or not (is_registered or IS_CONTROL),
    "the registration is refused, or the table has ids [1, 2, 3]",
    f"registered: {is_registered}; scan: {format_result(result)}; objects: {keys}",
)
