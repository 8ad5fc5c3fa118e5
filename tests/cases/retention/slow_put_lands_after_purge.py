"""The store applies one PUT of a write 15 s late, and its hedge or second copy wins. The row is deleted,
and a purge returns. The late PUT then writes the row again.

With --control no PUT is delayed. With --large the write has 2 MiB, and an object of its own.
"""

import os
import sys
import threading
import time

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish
from support.purges import create_secret, find_objects
from support.store_proxies import start_store_proxy

SECRET, DELAY_S = create_secret(), 15
first_put_lock, has_landed = threading.Lock(), threading.Event()


def delay_first_put(method, path, body, headers):
    if method == "PUT" and SECRET.encode() in body and first_put_lock.acquire(blocking=False):
        time.sleep(0 if IS_CONTROL else DELAY_S)
        reply = proxy.send_request(method, path, body, headers)
        print(f"{time.time() - started_at:.1f} s: PUT {path}: {reply[0]}")
        has_landed.set()
        return reply


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    proxy = start_store_proxy(cluster, cluster.caches[0])
    proxy.intercept = delay_first_put
    table = cluster.connect().create_table(
        "t", [{"id": 1, "text": "public", "data": b""}], primary_key="id"
    )
    started_at = time.time()
    table.append(
        [{"id": 7, "text": SECRET, "data": os.urandom(2 << 20 if "--large" in sys.argv else 8)}]
    )
    table.delete(keys=[7])
    report = table.purge()
    print(
        f"{time.time() - started_at:.1f} s: {report}; copies: {find_objects(cluster.ready['store'], SECRET)}"
    )
    assert has_landed.wait(60)
    time.sleep(2)
    copies = find_objects(cluster.ready["store"], SECRET)
finish(not copies, "no object gets the row after a purge has returned", copies)
