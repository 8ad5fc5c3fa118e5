"""After one column is dropped, a cold take of 65,536 rows loads its extents one at a time, and
takes over 20 s instead of 1 s, close to the 30 s of read_timeout (README: a miss takes one to three
store round trips). With --control no column is dropped.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

ROW_COUNT, BATCH_ROW_COUNT, MAX_DURATION_S = 65_536, 16_384, 12
generator = np.random.default_rng(0)


def build_rows(first_id):
    ids = np.arange(first_id, first_id + BATCH_ROW_COUNT)
    vectors = pa.FixedSizeListArray.from_arrays(
        generator.random(len(ids) * 512, dtype=np.float32), 512
    )
    return pa.table(
        {"id": ids, "obsolete": ids, "vector": vectors, "text": [f"{key:09} " * 40 for key in ids]}
    )


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    table = cluster.connect().create_table("t", build_rows(0), primary_key="id")
    for first_id in range(BATCH_ROW_COUNT, ROW_COUNT, BATCH_ROW_COUNT):
        table.append(build_rows(first_id))
    if not IS_CONTROL:
        table.snapshot().to_lance().drop_columns(["obsolete"])
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    table = cluster.connect().open_table("t")
    result, duration_s = attempt(
        lambda: table.take(list(range(ROW_COUNT)), columns=["id", "text"]).num_rows
    )
finish(
    result == ROW_COUNT and duration_s < MAX_DURATION_S,
    f"{ROW_COUNT} rows within {MAX_DURATION_S} s",
    f"{result!r} after {duration_s:.1f} s",
)
