"""A table has a vector index, a native delete removes 75% of its rows, and Pennon compacts it. A
search of pylance 14 for 10 neighbors then returns about 2 rows, with no error. It returned 10 before
the compaction, and pylance 15 returns 10 after it. In the control, compaction is paused.
"""

import contextlib

import numpy
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")


def count_neighbors(cluster):
    nearest = {"column": "vector", "q": [0.5] * 8, "k": 10}
    return open_dataset(cluster).to_table(nearest=nearest).num_rows


values = numpy.random.default_rng(0).random(8000, dtype="float32")
rows = pa.table({"id": range(1000), "vector": pa.FixedSizeListArray.from_arrays(values, 8)})
with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", rows, primary_key="id")
    open_dataset(cluster).create_index("vector", "IVF_FLAT", num_partitions=2)
    with table.pause_compaction() if IS_CONTROL else contextlib.nullcontext():
        table.delete([key for key in range(1000) if key % 4])
        is_compacted = wait_until(lambda: table.list_versions(1)[0].operation == "compaction", 35)
        assert is_compacted != IS_CONTROL
        neighbor_count = count_neighbors(cluster)
finish(neighbor_count == 10, "10 neighbors", f"{neighbor_count} neighbors")
