"""A `register` call is repeated while the store delays one reply, and the cache node crashes before
the repeat removes its fence. The next commit has that fence's version number, so its export keeps
the old rows, and no error is reported. With --control the call is not repeated.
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
    wait_until,
)
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, fence_paths, repeat_event = "existing/t.lance", [], threading.Event()


def delay_fence_reply(method, path, body, headers):
    if method == "PUT" and path.endswith(".manifest"):
        reply = proxy.send_request(method, path, body, headers)
        fence_paths.append(path)
        if path == fence_paths[0]:
            repeat_event.wait(2)
        else:
            repeat_event.set()
            time.sleep(2)
        return reply


def start_registration():
    thread = threading.Thread(
        target=attempt, args=[lambda: call_route(cluster, "register", {"location": LOCATION})]
    )
    thread.start()
    return thread


with Cluster(*SMALL_CLUSTER) as cluster:
    node, bucket = cluster.caches[0], Bucket(cluster)
    proxy = start_store_proxy(cluster, node)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION)
    proxy.intercept = delay_fence_reply
    first_call = start_registration()
    assert wait_until(lambda: fence_paths, 10)
    if not IS_CONTROL:
        start_registration()
    first_call.join()
    cluster.kill(node)
    cluster.start(node)
    version = call_route(cluster, "insert", pa.table({"id": [2]}))["version"]

    def read_export():
        return bucket.open_dataset(LOCATION).to_table()["id"].to_pylist()

    wait_until(lambda: read_export() == [1, 2], 45)
    ids, exported_version = read_export(), bucket.open_dataset(LOCATION).version
    counts = {
        name: cluster.metric(node, name)
        for name in ("pennon_exports_total", "pennon_forked_tables")
    }
finish(
    ids == [1, 2],
    f"the export has ids [1, 2], as version {version} does",
    f"version {exported_version} in the bucket has ids {ids}; {counts}",
)
