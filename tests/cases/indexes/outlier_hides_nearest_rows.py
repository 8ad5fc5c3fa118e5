"""One of 20,000 vectors has the value -9999, so IVF_SQ gives the others one or two codes. A search of
all partitions stops at a limit on its candidates, with a recall@10 below 0.1. The control has no outlier.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import (
    build_indexes,
    build_rows,
    generate_vectors,
    load_index,
    measure_recall,
)

with Cluster(*SMALL_CLUSTER) as cluster:
    vectors, queries = generate_vectors(20_000, 32, seed=1), generate_vectors(30, 32, seed=2)
    if not IS_CONTROL:
        vectors[11] = -9999
    table = cluster.connect().create_table("readings", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_SQ", num_partitions=141)
    build_indexes(cluster, table)
    load_index(cluster, table, queries[0])
    recall = measure_recall(
        lambda query: table.search(query, nprobes=10_000)["id"].to_pylist(), vectors, queries
    )
    finish(recall >= 0.95, "recall@10 of at least 0.95 with all partitions", f"recall@10 {recall}")
