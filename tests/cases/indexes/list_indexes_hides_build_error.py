"""`list_indexes()` shows the error of a failing build only if the table's primary answers. The control has one
cache node.
"""

import time

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, finish
from support.indexer import IndexedCluster

CONNECTION_COUNT = 30

with IndexedCluster("--cache-nodes", 1 if IS_CONTROL else 3, *FAST_STORE) as cluster:
    table = cluster.connect().create_table(
        "memories", pa.table({"id": range(1000)}), primary_key="id"
    )
    table.add_columns(pa.field("vector", pa.list_(pa.float32(), 8)))
    table.create_index("vector", "IVF_SQ")
    deadline = time.time() + 120
    while "cannot build index" not in cluster.cli("status").stdout:
        assert time.time() < deadline, "`pennon status` listed no failing build within 120 s"
        time.sleep(0.5)
    errors = [
        cluster.connect().open_table("memories").list_indexes()[0].error
        for _ in range(CONNECTION_COUNT)
    ]

finish(
    None not in errors,
    f"an error on all {CONNECTION_COUNT} connections",
    f"error=None on {errors.count(None)} of them",
)
