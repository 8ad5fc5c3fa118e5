# expected-failure: strict
"""One appended row has a vector whose L2 distances overflow. No build covers its fragment, so
`unindexed_row_count` never reaches 0, with no `error`. In the control, the fragment also has an ordinary row.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, finish
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows, generate_vectors

ROW_COUNT = 1000
vectors = generate_vectors(ROW_COUNT + (2 if IS_CONTROL else 1), 8, seed=1)
vectors[ROW_COUNT] = 1e20

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", build_rows(vectors[:ROW_COUNT]), primary_key="id")
    table.create_index("vector", "IVF_FLAT", num_partitions=4)
    assert wait_until_indexed(table)
    version = table.append(build_rows(vectors[ROW_COUNT:], ROW_COUNT)).version
    is_indexed = wait_until_indexed(table, 45)
    actual = f"{table.list_indexes()}, {table.snapshot().version - version} later versions"
finish(is_indexed, "vector_idx covers every row within 45 s", actual)
