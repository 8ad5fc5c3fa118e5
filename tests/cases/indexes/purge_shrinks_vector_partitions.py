"""A table of 2 rows has a vector index with default options, and is purged. The rebuild records their count
as `target_partition_size`, so each later retraining makes one partition for 2 rows, and searches lose their
recall. The control has no purge.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows, generate_vectors, load_index, measure_recall

FIRST_ROW_COUNT, ROW_COUNT, DIMENSION = 2, 10_000, 32
MAX_PARTITION_COUNT = 100
vectors = generate_vectors(ROW_COUNT, DIMENSION, seed=1)
queries = generate_vectors(50, DIMENSION, seed=2).astype(np.float32)

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", build_rows(vectors[:FIRST_ROW_COUNT]), primary_key="id"
    )
    table.create_index("vector", "IVF_FLAT")
    assert wait_until_indexed(table)
    if not IS_CONTROL:
        table.purge()
    table.append(build_rows(vectors[FIRST_ROW_COUNT:], FIRST_ROW_COUNT))
    assert wait_until_indexed(table, 300), table.list_indexes()
    dataset = table.snapshot().to_lance()
    partition_count = dataset.stats.index_stats("vector_idx")["indices"][0]["num_partitions"]
    target_size = dataset.describe_indices()[0].details.get("target_partition_size")
    load_index(cluster, table, queries[0])
    recall = measure_recall(lambda query: table.search(query)["id"].to_numpy(), vectors, queries)
finish(
    partition_count <= MAX_PARTITION_COUNT,
    f"at most {MAX_PARTITION_COUNT} partitions",
    f"{partition_count} partitions, target_partition_size {target_size}, recall@10 {recall}",
)
