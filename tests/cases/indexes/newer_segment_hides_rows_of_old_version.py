"""Rows are deleted, the vector index is rebuilt, and the latest version is searched. A search of all
partitions at the version before the deletion then lacks the deleted rows, as does one of the latest
version after a Lance restore. The new segment substitutes for the old one while that is loaded, and
has no entry for them. In the control, the latest version is not searched before.
"""

import numpy
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import open_dataset

ROW_COUNT, DIMENSION, DELETED_KEYS = 1000, 8, [7, 8, 9]
vectors = numpy.random.default_rng(0).random((ROW_COUNT, DIMENSION), dtype="float32")
vector_column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
rows = pa.table({"id": range(ROW_COUNT), "vector": vector_column})


def build_index(cluster, name):
    open_dataset(cluster, name).create_index("vector", "IVF_FLAT", num_partitions=2, replace=True)


def find_nearest_key(source):
    return source.search(vectors[DELETED_KEYS[0]], 1, nprobes=ROW_COUNT)["id"][0].as_py()


def wait_for_index_scan(cluster, table):
    def count_scanned_entries():
        return cluster.metric(cluster.caches[0], "pennon_search_scanned_entries_total")

    def search_with_index():
        find_nearest_key(table)
        return count_scanned_entries() > entry_count

    entry_count = count_scanned_entries()
    assert wait_until(search_with_index, 30)


with Cluster(*SMALL_CLUSTER) as cluster:
    nearest_keys = {}
    for name in ["pinned", "restored"]:
        table = cluster.connect().create_table(name, rows, primary_key="id")
        build_index(cluster, name)
        snapshot = table.snapshot()
        table.delete(keys=DELETED_KEYS)
        build_index(cluster, name)
        if not IS_CONTROL:
            wait_for_index_scan(cluster, table)
        if name == "restored":
            open_dataset(cluster, name, snapshot.version).restore()
        nearest_keys[name] = find_nearest_key(table if name == "restored" else snapshot)
expected_keys = dict.fromkeys(nearest_keys, DELETED_KEYS[0])
finish(nearest_keys == expected_keys, expected_keys, nearest_keys)
