"""A snapshot's version expires after a retention of 5 s, inside the conflict window. Its
`delete(where=...)` fails with `VersionNotFound`. The control deletes by key.
"""

import time

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish


def build_rows(keys):
    return pa.table({"id": keys, "value": keys})


settings = ["--catalog-set", "cleanup_interval_ms=500", "--cache-set", "history_s=2"]
with Cluster(*SMALL_CLUSTER, *settings) as cluster:
    table = cluster.connect().create_table("t", build_rows(np.arange(100)), "id", retention_s=5)
    table.upsert(build_rows([1]))
    snapshot = table.snapshot()
    replacement_time = time.time()
    table.upsert(build_rows([2]))
    for _ in range(5):
        time.sleep(3)
        table.upsert(build_rows([2]))
    result, _ = attempt(
        lambda: snapshot.delete([7]) if IS_CONTROL else snapshot.delete(where="value = 7")
    )
    age_s, is_deleted = time.time() - replacement_time, table.get([7]).num_rows == 0
    assert age_s < 110
finish(
    is_deleted,
    "the row is deleted",
    f"{result!r}, {age_s:.0f} s after the base version was replaced",
)
