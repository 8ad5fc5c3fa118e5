"""Among 20,000 unit vectors, 20 have a deviation of 500, and are deleted after an IVF_FLAT build. The
quantized centroids order the partitions arbitrarily, and recall@10 is 0.1 to 0.3 where pylance has 1.0.
The control has no outlier.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import (
    build_indexes,
    build_rows,
    generate_vectors,
    load_index,
    measure_recall,
)

with Cluster(*SMALL_CLUSTER) as cluster:
    vectors, queries = generate_vectors(20_000, 128, seed=1), generate_vectors(30, 128, seed=2)
    vectors, queries = (it / np.linalg.norm(it, axis=1, keepdims=True) for it in (vectors, queries))
    if not IS_CONTROL:
        vectors[-20:] = np.random.default_rng(3).normal(0, 500, size=(20, 128))
    table = cluster.connect().create_table("passages", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_FLAT", num_partitions=141)
    build_indexes(cluster, table)
    table.delete(where=f"id >= {len(vectors) - 20}")
    load_index(cluster, table, queries[0])
    dataset = table.snapshot().to_lance()

    def search_with_lance(query):
        return dataset.to_table(nearest={"column": "vector", "q": query, "k": 10, "nprobes": 20})

    lance_recall = measure_recall(
        lambda query: search_with_lance(query)["id"].to_pylist(), vectors[:-20], queries
    )
    recall = measure_recall(
        lambda query: table.search(query, nprobes=20)["id"].to_pylist(), vectors[:-20], queries
    )
    finish(
        recall >= lance_recall - 0.05,
        f"pylance's recall@10 of {lance_recall}",
        f"recall@10 {recall}",
    )
