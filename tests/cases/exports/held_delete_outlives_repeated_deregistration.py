"""A store that ignores `If-Match` on a DELETE holds one of a deregistration, and its connection stays
open. The call fails with `Unavailable`. If its repeat on another node hands over the directory, pylance
creates the tag again, and the DELETE removes it.

Promises: L17 (a repeat is safe), and catalog.md (the directory is not handed over before the answer).
With --control the store applies and answers the DELETE before the repeat.
"""

import threading

import pyarrow as pa
from support.deployment import create_s3_client
from support.harness import FAST_STORE, IS_CONTROL, Cluster, call_route, finish
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION = "existing/t.lance"
received_event, released_event, applied_event = (threading.Event() for _ in range(3))


def hold_first_tag_deletion(method, path, *_):
    if method == "DELETE" and "golden.json" in path and not received_event.is_set():
        received_event.set()
        released_event.wait(240)
        key = f"{LOCATION}/_refs/tags/golden.json"
        create_s3_client(cluster.ready["store"]).delete_object(Bucket="pennon", Key=key)
        applied_event.set()
        return 204, [], b""


def release_deletion():
    released_event.set()
    assert applied_event.wait(60), "the store has applied no DELETE"


with Cluster("--catalog-nodes", 1, "--cache-nodes", 2, *FAST_STORE) as cluster:
    first_node, second_node = cluster.caches
    bucket, proxy = Bucket(cluster), start_store_proxy(cluster, first_node)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION).tags.create("golden", 1)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "tags/delete", {"tag": "golden"})
    proxy.intercept = hold_first_tag_deletion
    response = cluster.post("/v1/table/t/deregister", {}, url=first_node["url"], timeout=200)
    assert response.status_code == 503, response.text
    if IS_CONTROL:
        release_deletion()
    response = cluster.post("/v1/table/t/deregister", {}, url=second_node["url"], timeout=200)
    is_handed_over = response.ok
    if not is_handed_over:
        release_deletion()
        call_route(cluster, "deregister")
    bucket.open_dataset(LOCATION).tags.create("golden", 1)
    release_deletion()
    actual = list(bucket.open_dataset(LOCATION).tags.list())
finish(actual == ["golden"], "the tags ['golden']", actual)
