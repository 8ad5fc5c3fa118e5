"""A registration fails because the name is taken, and the store delays the DELETE of its fence by 7
s. The node's retry succeeds, and the delayed request then deletes the manifest of the table's next
acknowledged append. With --control the store delays nothing.
"""

import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, DELAY_S = "existing/t.lance", 0 if IS_CONTROL else 7


def delay_first_manifest_deletion(method, path, body, headers):
    if (
        method in ("DELETE", "POST")
        and b".manifest" in path.encode() + body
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
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION)
    call_route(cluster, "create", pa.table({"id": [0]}))
    proxy.intercept = delay_first_manifest_deletion
    response, duration_s = attempt(
        lambda: cluster.post("/v1/table/t/register", {"location": LOCATION})
    )
    print(f"registration took {duration_s:.1f} s: {response.status_code} {response.text[:120]}")
    print(
        "append: version",
        bucket.write_dataset(pa.table({"id": [2]}), LOCATION, mode="append").version,
    )
    time.sleep(DELAY_S)
    actual = bucket.open_dataset(LOCATION).to_table()["id"].to_pylist()
finish(actual == [1, 2], "the ids [1, 2]", actual)
