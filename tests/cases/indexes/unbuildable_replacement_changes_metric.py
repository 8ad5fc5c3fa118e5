# expected-failure: strict
"""A built cosine index gets a replacement with no `metric` that can never be built: `IVF_SQ` with a
`num_sub_vectors` that does not divide the dimension, which pylance refuses for every index type.
Default searches rank by L2 from then on. The control requests `IVF_PQ`.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.searches import build_indexes, build_rows, generate_vectors

with Cluster(*SMALL_CLUSTER) as cluster:
    vectors = generate_vectors(2000, 16, seed=1)
    table = cluster.connect().create_table("t", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_FLAT", metric="cosine")
    build_indexes(cluster, table)
    expected = table.search(vectors[0], 3)["_distance"].to_pylist()
    table.create_index("vector", "IVF_PQ" if IS_CONTROL else "IVF_SQ", num_sub_vectors=7)
    assert wait_until(lambda: any(index.error for index in table.list_indexes()), 120)
    distances = table.search(vectors[0], 3)["_distance"].to_pylist()
finish(distances == expected, expected, distances)
