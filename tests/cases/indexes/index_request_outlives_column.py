"""A pending index request does not follow a rename of its column, and fails for ever. The control waits for the
build before the rename.
"""

import contextlib
import time

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, finish
from support.indexer import IndexedCluster

INDEX_TIMEOUT_S = 90


def wait_for_index(table):
    deadline = time.time() + INDEX_TIMEOUT_S
    while (index := table.list_indexes()[0]).is_pending and time.time() < deadline:
        time.sleep(0.2)
    return index


vectors = np.random.default_rng(0).random(2000 * 16, np.float32)
rows = pa.table({"id": range(2000), "vector_2": pa.FixedSizeListArray.from_arrays(vectors, 16)})
with IndexedCluster("--cache-nodes", 1, *FAST_STORE) as cluster:
    table = cluster.connect().create_table("memories", rows, primary_key="id")
    # The lease keeps the request pending, as a long build or a busy indexer would.
    with contextlib.nullcontext() if IS_CONTROL else table.pause_compaction():
        table.create_index("vector_2", "IVF_SQ")
        if IS_CONTROL:
            wait_for_index(table)
        table.snapshot().to_lance().alter_columns({"path": "vector_2", "name": "vector"})
    index = wait_for_index(table)

finish(
    not index.is_pending and index.columns == ["vector"],
    "a built index of the column 'vector'",
    index,
)
