"""Every node loses the store, and only the table's two replicas notice. A new `to_lance()` dataset then
uses the third node, which lacks the cached files, so its scan waits. With --control no node notices.
"""

import os
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, ipc, wait_until
from support.network import start_cluster


def build_rows(ids):
    return pa.table({"id": ids, "payload": [os.urandom(2000) for _ in ids]})


def insert_row(url):
    attempt(lambda: api.post("t/insert", iter([ipc(build_rows([-1]))]), url))


def scan_table():
    row_counts.append(snapshot.to_lance().to_table().num_rows)


with start_cluster() as cluster:
    api, row_counts = cluster.api, []
    table = api.connect().create_table("t", build_rows(range(2000)), "id")
    time.sleep(3)
    for _ in range(200):
        table.get([0])
    time.sleep(9)
    _, *replicas = sorted(
        cluster.caches, key=lambda node: cluster.get_metrics(node)["pennon_fetches_total"]
    )
    snapshot = table.snapshot()
    scan_table()
    cluster.cut(cluster.caches + cluster.voters, [cluster.store])
    for node in [] if IS_CONTROL else replicas:
        threading.Thread(target=insert_row, args=[node.url], daemon=True).start()
    time.sleep(17)
    threading.Thread(target=scan_table, daemon=True).start()
    has_scanned = wait_until(lambda: row_counts == [2000, 2000], 20)
finish(has_scanned, "the scan of cached files succeeds within 20 s", f"row counts {row_counts}")
