"""The store delays a deregistration's DELETE of a tag by 60 s, so the call fails. The tag is
created again and a second call succeeds. The delayed request then removes the tag. With --control
the store drops the delayed requests.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, DELAY_S = "existing/t.lance", 60


def delay_tag_deletions(method, path, body, headers):
    if method in ("DELETE", "POST") and b"golden.json" in path.encode() + body:
        time.sleep(max(0, delay_end - time.time()))
        return (500, [], b"") if IS_CONTROL else None


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, proxy = Bucket(cluster), start_store_proxy(cluster, cluster.caches[0])
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION).tags.create("golden", 1)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "tags/delete", {"tag": "golden"})
    delay_end, proxy.intercept = time.time() + DELAY_S, delay_tag_deletions
    print("first deregistration:", cluster.post("/v1/table/t/deregister", {}).status_code)
    proxy.intercept = lambda *request: None
    call_route(
        cluster,
        "tags/create",
        {
            "tag": "golden",
            "version": call_route(cluster, "insert", pa.table({"id": [2]}))["version"],
        },
    )
    call_route(cluster, "deregister")
    time.sleep(max(0, delay_end - time.time()) + 2)
    actual = list(bucket.open_dataset(LOCATION).tags.list())
finish(actual == ["golden"], "the tags ['golden']", actual)
