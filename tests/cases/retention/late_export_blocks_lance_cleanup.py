"""The store delays the manifest PUT of a background export by 4 s, within its timeout. Meanwhile a
row is appended and the table is deregistered. The read-only manifest then lands, and pylance 15
cannot clean up the table. With --control the store delays nothing.
"""

import datetime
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
    get_location,
)
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

DELAY_S = 0 if IS_CONTROL else 4


def delay_first_manifest_put(method, path, body, headers):
    if method == "PUT" and ".manifest" in path and not received_event.is_set():
        received_event.set()
        time.sleep(DELAY_S)


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, proxy, received_event = (
        Bucket(cluster),
        start_store_proxy(cluster, cluster.caches[0]),
        threading.Event(),
    )
    call_route(cluster, "create", pa.table({"id": [1]}))
    location, proxy.intercept = get_location(cluster), delay_first_manifest_put
    call_route(cluster, "insert", pa.table({"id": [2]}))
    assert received_event.wait(90), "no export began within 90 s"
    call_route(cluster, "insert", pa.table({"id": [3]}))
    call_route(cluster, "deregister")
    time.sleep(DELAY_S + 1)
    result, _ = attempt(
        lambda: bucket.open_dataset(location).cleanup_old_versions(datetime.timedelta(0))
    )
finish(
    not isinstance(result, Exception),
    "cleanup_old_versions succeeds on the deregistered table",
    format_result(result),
)
