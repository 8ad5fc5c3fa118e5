"""An index is dropped while the worker of its first build is paused. The claim expires, and the worker then
commits as a Lance client, which brings the index back. In the control, it resumes before the expiry.
"""

import contextlib
import signal
import time

import numpy as np
import psutil
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.indexer import start_indexer

ROW_COUNT, DIMENSION, PAUSE_S = 50_000, 64, 0 if IS_CONTROL else 8
values = np.random.default_rng(0).random(ROW_COUNT * DIMENSION, dtype="float32")
rows = pa.table(
    {"id": range(ROW_COUNT), "vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION)}
)


def wait_for_worker(indexer):
    while True:
        for child in psutil.Process(indexer.pid).children():
            with contextlib.suppress(psutil.Error):
                if "run_job" in " ".join(child.cmdline()):
                    return child
        time.sleep(0.01)


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("memories", rows, primary_key="id")
    indexer = start_indexer(cluster)
    table.create_index("vector", "IVF_FLAT", metric="cosine", num_partitions=50)
    worker = wait_for_worker(indexer)
    time.sleep(0.1)
    indexer.send_signal(signal.SIGSTOP)
    worker.suspend()
    try:
        assert table.list_indexes()[0].is_pending
        table.drop_index("vector_idx")
        assert table.list_indexes() == []
        time.sleep(PAUSE_S)
    finally:
        worker.resume()
    deadline = time.time() + 20
    while not (indexes := table.list_indexes()) and time.time() < deadline:
        if IS_CONTROL:
            indexer.send_signal(signal.SIGCONT)
        time.sleep(0.2)
    indexer.send_signal(signal.SIGCONT)
finish(indexes == [], "no index", indexes)
