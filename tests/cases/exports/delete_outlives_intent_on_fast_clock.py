"""The intent of an unanswered conditional DELETE is removed while the store still accepts the request.

Trigger: the cache node's clock is 120 s ahead of the store's, so its signatures start that much later.
The connection of a deregistration's DELETE is lost, and the request arrives 40 s later. With --control
the clock is right.

Effect: on a store that ignores `If-Match`, the request can remove a tag that was created since.
"""

import threading
import time

import pyarrow as pa
from support.clocks import build_clock_prefix
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, lost_requests, received_event = "existing/t.lance", [], threading.Event()


def lose_tag_deletion(method, path, body, headers):
    if method == "DELETE" and "golden.json" in path and not lost_requests:
        lost_requests.append((method, path, body, headers))
        received_event.set()
        raise ConnectionResetError


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, prefix = Bucket(cluster), build_clock_prefix(cluster.dir, 0 if IS_CONTROL else 120)
    proxy = start_store_proxy(cluster, cluster.caches[0], prefix=prefix)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION).tags.create("golden", 1)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "tags/delete", {"tag": "golden"})
    proxy.intercept = lose_tag_deletion
    arguments = [lambda: call_route(cluster, "deregister")]
    threading.Thread(target=attempt, args=arguments, daemon=True).start()
    assert received_event.wait(60)
    time.sleep(40)
    has_intent = bool(bucket.list_keys("_pennon/deletes/"))
    status = proxy.send_request(*lost_requests[0])[0]
finish(has_intent or status == 403, "an intent, or status 403", (has_intent, status))
