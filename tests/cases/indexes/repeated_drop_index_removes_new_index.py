"""The client repeats a `drop_index` on another node while the primary is paused, and then creates the index
again. The primary resumes, executes its copy of the drop, and removes the new index. The control has no pause.
"""

import os
import signal
import threading
import time

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, finish
from support.indexer import IndexedCluster, wait_until_indexed

import pennon

ROW_COUNT, DIMENSION, TRIAL_COUNT, MAX_PAUSE_S = 1000, 8, 3, 20
values = np.random.default_rng(0).random(ROW_COUNT * DIMENSION, dtype="float32")
rows = pa.table(
    {"id": range(ROW_COUNT), "vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION)}
)

with IndexedCluster(*FAST_STORE) as cluster:
    database = pennon.connect([node["url"] for node in cluster.caches], api_key=cluster.key)
    index_counts = []
    for trial in range(TRIAL_COUNT):
        table = database.create_table(f"memories_{trial}", rows, primary_key="id")
        table.create_index("vector", "IVF_FLAT")
        assert wait_until_indexed(table)
        [primary] = [node for node in cluster.caches if node["url"] == table.describe().url]
        timer = threading.Timer(MAX_PAUSE_S, os.kill, (primary["pid"], signal.SIGCONT))
        if not IS_CONTROL:
            os.kill(primary["pid"], signal.SIGSTOP)
            timer.start()
        try:
            table.drop_index("vector_idx")
            table.create_index("vector", "IVF_FLAT", metric="cosine")
            assert len(table.list_indexes()) == 1
        finally:
            os.kill(primary["pid"], signal.SIGCONT)
            timer.cancel()
        time.sleep(4)
        index_counts.append(len(table.list_indexes()))
finish(index_counts == [1] * TRIAL_COUNT, f"{[1] * TRIAL_COUNT} indexes", f"{index_counts} indexes")
