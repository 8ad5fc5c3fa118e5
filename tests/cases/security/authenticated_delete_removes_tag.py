"""A store that ignores `If-Match` on a DELETE authenticates one of a deregistration, and applies and
answers it 50 s later. By then the call has returned and pylance has created the tag again. The proxy
stands in for that store. With --control it applies the DELETE at once.
"""

import threading
import time

import pyarrow as pa
from support.deployment import create_s3_client
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, received_event, applied_event = "existing/t.lance", threading.Event(), threading.Event()


def hold_first_tag_deletion(method, path, *_):
    if method == "DELETE" and "golden.json" in path and not received_event.is_set():
        received_event.set()
        time.sleep(0 if IS_CONTROL else 50)
        key = f"{LOCATION}/_refs/tags/golden.json"
        create_s3_client(cluster.ready["store"]).delete_object(Bucket="pennon", Key=key)
        applied_event.set()
        return 204, [], b""


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, proxy = Bucket(cluster), start_store_proxy(cluster, cluster.caches[0])
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION).tags.create("golden", 1)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "tags/delete", {"tag": "golden"})
    proxy.intercept = hold_first_tag_deletion
    call_route(cluster, "deregister")
    bucket.open_dataset(LOCATION).tags.create("golden", 1)
    assert applied_event.wait(60), "the store has applied no DELETE"
    actual = list(bucket.open_dataset(LOCATION).tags.list())
finish(actual == ["golden"], "the tags ['golden']", actual)
