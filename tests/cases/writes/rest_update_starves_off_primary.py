# load: heavy
"""One serial job upserts one row. A REST update of the vectors of 3,000 rows (9 MB) with no base
version includes that row, and is sent to each node. It must land, but a body over 8 MiB is not
forwarded to the primary, so its key locks exclude no writer and it starves. The control sends 2,500
rows.
"""

import threading

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

ROW_COUNT, DIMENSION = 2500 if IS_CONTROL else 3000, 768


def build_vectors(row_count):
    return pa.FixedSizeListArray.from_arrays(
        np.random.rand(row_count * DIMENSION).astype("float32"), DIMENSION
    )


with Cluster() as cluster:
    rows = pa.table(
        {"id": range(ROW_COUNT), "vector": build_vectors(ROW_COUNT), "text": ["text"] * ROW_COUNT}
    )
    table, is_stopped = cluster.connect().create_table("memories", rows, "id"), threading.Event()

    def upsert_row():
        while not is_stopped.is_set():
            table.upsert(rows.slice(7, 1))

    thread = threading.Thread(target=upsert_row)
    thread.start()
    status_codes = []
    for node in cluster.caches:
        update = pa.table({"id": range(ROW_COUNT), "vector": build_vectors(ROW_COUNT)})
        parameters = {"on": "id", "when_matched_update_all": "true", "url": node["url"]}
        reply, elapsed_s = attempt(
            lambda: cluster.post("/v1/table/memories/merge_insert", update, **parameters)
        )
        written_mb = cluster.metric(node, "pennon_written_file_bytes_total") / 1e6
        print(
            f"node {node['id']}: {elapsed_s:.1f} s, {written_mb:.0f} MB uploaded: {reply.text[:200]}"
        )
        status_codes.append(reply.status_code)
    is_stopped.set()
    thread.join()
    finish(
        set(status_codes) == {200},
        "the update lands through every node",
        f"status codes {status_codes}",
    )
