"""One vector with the finite element 3e20 fails every later build of its index. Here one is alone in its
fragment, one is in a batch with a deleted row, and a purge trains the index on both. The control stores infinity.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish, wait_until
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows


def is_indexed():
    return table.list_indexes()[0].unindexed_row_count <= 1


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    vectors = np.random.default_rng(1).normal(size=(4600, 8))
    vectors[[3000, 4000], 2] = np.inf if IS_CONTROL else 3e20
    rows = build_rows(vectors)
    table = cluster.connect().create_table("signals", rows[:3000], primary_key="id")
    table.create_index("vector", "IVF_FLAT", num_partitions=8)
    assert wait_until_indexed(table)
    with table.pause_compaction():
        table.append(rows[3000:3001])
        table.append(rows[3001:])
        table.delete(keys=[4001])
    missing_keys = None
    if wait_until(is_indexed, 60):
        table.purge()
        nearest = {"column": "vector", "q": vectors[0], "k": 5000, "nprobes": 8}
        hits = table.snapshot().to_lance().to_table(["id"], nearest=nearest, fast_search=True)
        missing_keys = set(range(4600)) - set(hits["id"].to_pylist())
    finish(
        missing_keys == {3000, 4000, 4001},
        "the index lacks only the two large vectors and the deleted row",
        (missing_keys, table.list_indexes()),
    )
