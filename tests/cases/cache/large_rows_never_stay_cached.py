# load: heavy
"""Six incompressible rows of 10 MB are the only data of a node of 256 MiB. Every repeat of a take of their
ids loads each row from the store twice, and takes 3 s (A9). Before ffa1349 each was loaded once in all.
With --default-memory a node of 1 GiB has three rows of 70 MB.

With --control as many bytes are in rows of 1 MB.
"""

import sys
import time

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, empty_caches, finish
from support.lance_clients import build_table_options

MEMORY, ROW_COUNT, ROW_MB = ("1GiB", 3, 70) if "--default-memory" in sys.argv else ("256MiB", 6, 10)
if IS_CONTROL:
    ROW_COUNT, ROW_MB = ROW_COUNT * ROW_MB, 1
METRIC_NAMES = ["pennon_row_extent_store_loads_total", "pennon_row_store_loads_total"]

generator = np.random.default_rng(0)
values = [generator.bytes(ROW_MB * 1_000_000) for _ in range(ROW_COUNT)]
rows = pa.table({"id": np.arange(ROW_COUNT), "value": values})

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", MEMORY) as cluster:
    lance.write_dataset(rows, enable_stable_row_ids=True, **build_table_options(cluster))
    empty_caches(cluster)
    table, load_counts = cluster.connect().open_table("t"), []
    for _ in range(4):
        assert table.take(range(ROW_COUNT), columns=["id"]).num_rows == ROW_COUNT
        load_counts.append(sum(cluster.metric(cluster.caches[0], name) for name in METRIC_NAMES))
        time.sleep(2)
finish(
    load_counts[-1] == load_counts[1],
    "no more loads after two takes",
    f"total loads after each: {load_counts}",
)
