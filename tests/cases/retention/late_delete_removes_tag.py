"""The store delays one DELETE of a deregistration by 7 s. The node's retry succeeds after its 5 s
timeout, and so does the call. The delayed request then removes a tag that pylance has created
since. With --control the store delays nothing.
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
)
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, DELAY_S = "existing/t.lance", 0 if IS_CONTROL else 7


def delay_first_tag_deletion(method, path, body, headers):
    if (
        method in ("DELETE", "POST")
        and b"golden.json" in path.encode() + body
        and not received_event.is_set()
    ):
        received_event.set()
        time.sleep(DELAY_S)


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, proxy, received_event = (
        Bucket(cluster),
        start_store_proxy(cluster, cluster.caches[0]),
        threading.Event(),
    )
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION).tags.create("golden", 1)
    call_route(cluster, "register", {"location": LOCATION})
    version = call_route(cluster, "insert", pa.table({"id": [2]}))["version"]
    call_route(cluster, "tags/delete", {"tag": "golden"})
    proxy.intercept = delay_first_tag_deletion
    result, duration_s = attempt(lambda: call_route(cluster, "deregister"))
    print(f"deregistration took {duration_s:.1f} s: {format_result(result)}")
    bucket.open_dataset(LOCATION).tags.create("golden", version)
    time.sleep(DELAY_S)
    actual = list(bucket.open_dataset(LOCATION).tags.list())
finish(actual == ["golden"], "the tags ['golden']", actual)
