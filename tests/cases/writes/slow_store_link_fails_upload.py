"""A 200 MB append goes through a node whose link to the store carries 5 MB/s, so it needs 40 s. It
must land, but eight PUTs and their hedges share the link, and each times out although it makes
progress. The control appends the same rows in commits of 20 MB.
"""

import select
import sys
import threading
import time

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.store_proxies import ProxiedCluster

ROW_COUNT, DIMENSION, LINK_BYTES_PER_S, PACKET_BYTES = 65_000, 768, 5e6, 256 << 10
COMMIT_ROW_COUNT = ROW_COUNT // 10 if IS_CONTROL else ROW_COUNT
link_lock, link_free_at = threading.Lock(), 0


def transfer_body(request):
    """Shares the link equally between the requests whose connections are open."""
    global link_free_at
    for _ in range(len(request.body) // PACKET_BYTES):
        with link_lock:
            sent_at = link_free_at = (
                max(link_free_at, time.time() - 0.05) + PACKET_BYTES / LINK_BYTES_PER_S
            )
        if select.select([request.connection], [], [], max(0, sent_at - time.time()))[0]:
            request.close_connection = True
            return True


with ProxiedCluster("--cache-nodes", 1) as cluster:
    vectors = pa.FixedSizeListArray.from_arrays(
        np.random.rand(ROW_COUNT * DIMENSION).astype("float32"), DIMENSION
    )
    rows = pa.table({"id": range(ROW_COUNT), "vector": vectors})
    table = cluster.connect().create_table("memories", rows.schema, "id")
    cluster.proxy.intercept_request = transfer_body
    outcomes, offsets = [], range(0, ROW_COUNT, COMMIT_ROW_COUNT)

    def append_rows():
        outcomes.append(
            attempt(
                lambda: [
                    table.append(rows.slice(offset, COMMIT_ROW_COUNT)).version for offset in offsets
                ]
            )
        )

    thread = threading.Thread(target=append_rows, daemon=True)
    thread.start()
    thread.join(None if "--wait" in sys.argv else 160)
    row_count, hedge_count = (
        table.describe().row_count,
        cluster.metric(cluster.caches[0], "pennon_store_hedges_total"),
    )
    finish(
        row_count == ROW_COUNT,
        f"{ROW_COUNT} rows within 160 s",
        f"{row_count} rows, {hedge_count:.0f} hedges, {outcomes}",
    )
