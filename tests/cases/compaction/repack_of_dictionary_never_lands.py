"""After `pennon restore`, the repack of a 30 MB table in format 2.0 with a dictionary column fails after 100 s, and so
does each repeat of the same results.

Promise: L2, and README (Limits): "Commit the same results again". Cause, by reading: since 8e4f7cf, a dictionary
over `READ_MEMORY_BYTES` exceeds the capacity of every read of several rows, so `compare_range` reads one row at a
time, each with the whole dictionary, and never completes a range. With --control the restore is left out.
"""

import os

import lance
import pyarrow as pa
from lance.optimize import Compaction
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster

ROW_COUNT = 30_000

with start_cluster() as cluster:
    options = build_table_options(cluster, url=cluster.caches[0].url)
    values = pa.array([os.urandom(500).hex() for _ in range(ROW_COUNT)]).dictionary_encode()
    rows = pa.table({"id": range(ROW_COUNT), "value": values})
    dataset = lance.write_dataset(rows, data_storage_version="2.0", **options)
    dataset.add_columns({"extra": "id + 1"})
    if not IS_CONTROL:
        cluster.require_command("archive")
        restore_catalog(cluster)
    dataset = lance.dataset(**options)
    plan = Compaction.plan(dataset, {"scope": "repack_columns", "max_data_files_per_fragment": 1})
    results = [task.execute(dataset) for task in plan.tasks]
    for _ in range(2):
        result, duration_s = attempt(
            lambda: Compaction.commit(lance.dataset(**options), results).files_added
        )
        print(f"{duration_s:.1f} s: {str(result)[-700:]}")
        if result == 1:
            break
finish(result == 1, "a committed repack", type(result).__name__)
