"""A new `to_lance()` dataset is opened on the one node that lacks the store, and its scan hangs.

Meanwhile the store takes 2.5 s to answer the other nodes, which counts as an outage of theirs too.
--control leaves the store fast.
"""

import os
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, finish, wait_until
from support.network import start_cluster


def build_rows(ids):
    return pa.table({"id": ids, "payload": [os.urandom(100_000) for _ in ids]})


def scan_table():
    row_counts.append(snapshot.to_lance().to_table().num_rows)


with start_cluster() as cluster:
    api, row_counts = cluster.api, []
    os.environ.update(
        AWS_ENDPOINT_URL=api.store_url,
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="pennon",
        AWS_SECRET_ACCESS_KEY=api.store_secret,
    )
    table = api.connect().create_table("t", build_rows([0]), "id")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.set_store_behavior(latency_ms=[2500, 2500])
    cluster.cut([cluster.get_primary("t")], [cluster.store])
    table.append(build_rows(range(1, 16)))
    time.sleep(7)
    snapshot = api.connect().open_table("t").snapshot()
    threading.Thread(target=scan_table, daemon=True).start()
    time.sleep(3)
    cluster.set_store_behavior()
    has_scanned = wait_until(lambda: row_counts == [16], 40)
finish(has_scanned, "the scan succeeds within 40 s", f"row counts {row_counts}")
