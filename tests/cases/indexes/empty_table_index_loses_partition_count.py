"""An index with `num_partitions=200` on an empty table has under 10 partitions after a load. The control loads
the rows first.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows


def count_partitions(table):
    return (
        table.snapshot().to_lance().stats.index_stats("vector_idx")["indices"][0]["num_partitions"]
    )


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    rows = build_rows(np.random.default_rng(1).normal(size=(40_000, 16)))
    table = cluster.connect().create_table("images", schema=rows.schema, primary_key="id")
    if IS_CONTROL:
        table.append(rows)
    table.create_index("vector", "IVF_FLAT", num_partitions=200)
    assert wait_until_indexed(table)
    if not IS_CONTROL:
        table.append(rows)
        assert wait_until_indexed(table)
    partition_count = count_partitions(table)
    finish(
        partition_count >= 100,
        "at least 100 partitions, for num_partitions=200",
        f"{partition_count} partitions",
    )
