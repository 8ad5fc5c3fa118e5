# load: heavy
"""64 jobs update the same 128 vectors (400 KB a write) in a loop. Another job's update of 600 rows
(1.8 MB), which include those, never lands, while hundreds of newer writes do.
"""

import threading
import time

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish, format_result

JOB_COUNT, DIMENSION, WRITE_TIMEOUT_S = 40 if IS_CONTROL else 64, 768, 35


def build_rows(row_count):
    values = np.random.rand(row_count * DIMENSION).astype(np.float32)
    vectors = pa.FixedSizeListArray.from_arrays(values, DIMENSION)
    return pa.table({"id": range(row_count), "vector": vectors})


def run_job():
    table, rows = cluster.connect().open_table("t"), build_rows(128)
    while not is_stopped.is_set():
        outcome, duration_s = attempt(lambda: table.update(rows))
        if not isinstance(outcome, Exception):
            durations_s.append(duration_s)


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    database = cluster.connect(write_timeout_s=WRITE_TIMEOUT_S)
    table = database.create_table("t", build_rows(600), primary_key="id")
    is_stopped, durations_s = threading.Event(), []
    for _ in range(JOB_COUNT):
        threading.Thread(target=run_job, daemon=True).start()
    time.sleep(3)
    outcome, duration_s = attempt(lambda: table.update(build_rows(600)))
    is_stopped.set()
    finish(
        not isinstance(outcome, Exception),
        f"the update lands after about {JOB_COUNT} older writes",
        f"{format_result(outcome):.200} after {duration_s:.0f} s, beside {len(durations_s)} commits",
    )
