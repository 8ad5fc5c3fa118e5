# load: heavy
"""A native update rewrites 60 MB in about 8 s, on a store with 8 MB/s. One serial job upserts one
of its rows over REST, through another node than the primary. The older update must go first, but a
forwarded write that waits 5 s for its key is committed by the forwarding node, so the update
restarts without end. The control's job uses the native client.
"""

import threading

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

ROW_COUNT, DIMENSION = 20_000, 768
UPSERT = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}

with Cluster("--store-set", "behavior.body_bytes_per_s=8e6") as cluster:
    vectors = pa.FixedSizeListArray.from_arrays(
        np.random.rand(ROW_COUNT * DIMENSION).astype("float32"), DIMENSION
    )
    rows = pa.table({"id": range(ROW_COUNT), "vector": vectors, "label": ["old"] * ROW_COUNT})
    table, is_stopped = (
        cluster.connect().create_table("memories", rows.schema, "id"),
        threading.Event(),
    )
    table.append(rows)
    other_node = min(
        cluster.caches, key=lambda node: cluster.metric(node, "pennon_written_file_bytes_total")
    )

    def upsert_row():
        while not is_stopped.wait(0.1):
            if IS_CONTROL:
                table.upsert(rows.slice(7, 1))
            else:
                cluster.post(
                    "/v1/table/memories/merge_insert",
                    rows.slice(7, 1),
                    url=other_node["url"],
                    **UPSERT,
                )

    thread = threading.Thread(target=upsert_row)
    thread.start()
    result, elapsed_s = attempt(
        lambda: table.update(pa.table({"id": range(ROW_COUNT), "label": ["new"] * ROW_COUNT}))
    )
    is_stopped.set()
    thread.join()
    written_mb = (
        sum(cluster.metric(node, "pennon_written_file_bytes_total") for node in cluster.caches)
        / 1e6
    )
    finish(
        not isinstance(result, Exception),
        "the update lands",
        f"after {elapsed_s:.0f} s and {written_mb:.0f} MB: {result!r:.60}",
    )
