"""A table has a built cosine index, and gets requests that can never be built. They change or refuse
every search with no `metric`. The control makes no such request.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.searches import build_indexes, build_rows, generate_vectors

with Cluster(*SMALL_CLUSTER) as cluster:
    vectors = generate_vectors(2000, 16, seed=1)
    table = cluster.connect().create_table("t", build_rows(vectors), primary_key="id")
    table.create_index("vector", "IVF_FLAT", metric="cosine")
    build_indexes(cluster, table)
    expected = table.search(vectors[0], 3)["_distance"].to_pylist()
    results = []
    for index_type, options in [
        ("IVF_FLAT", {"metric": "hamming"}),
        ("IVF_PQ", {"num_sub_vectors": 7}),
        ("IVF_PQ", {"name": "compressed", "num_sub_vectors": 7}),
        ("IVF_PQ", {"name": "compressed", "num_bits": 3}),
    ]:
        if not IS_CONTROL:
            table.create_index("vector", index_type, **options)
        results.append(attempt(lambda: table.search(vectors[0], 3)["_distance"].to_pylist())[0])
finish(all(it == expected for it in results), expected, list(map(format_result, results)))
