"""A search with no `metric` follows `create_index(metric="cosine")`, before the index is built. It ranks
by L2. The control waits for the build.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import build_indexes, build_rows

with Cluster(*SMALL_CLUSTER) as cluster:
    vectors = np.array([[50.0, 0.0], [0.6, 0.8]] + [[-1.0 - index, 1.0] for index in range(500)])
    table = cluster.connect().create_table("notes", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_FLAT", metric="cosine")
    if IS_CONTROL:
        build_indexes(cluster, table)
    [hit] = table.search([1.0, 0.0], k=1, columns=["id"]).to_pylist()
    finish(
        hit["id"] == 0,
        "id 0, at cosine distance 0",
        f"id {hit['id']}, at distance {hit['_distance']:.2f}",
    )
