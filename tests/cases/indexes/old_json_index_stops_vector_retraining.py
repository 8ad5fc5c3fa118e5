# expected-failure: strict
"""A registered table has a JSON index to which pylance 10 has added a segment, so `describe_indices` of
pylance 15 fails. The indexer needs it to train a vector index with `num_partitions` again, and only adds
segments. The control has no JSON index.
"""

from support.harness import SMALL_CLUSTER, finish, wait_until
from support.indexer import IndexedCluster
from support.json_indexes import register_json_table
from support.searches import build_rows, generate_vectors


def get_vector_index():
    return next(index for index in table.list_indexes() if index.name == "vector_idx")


def wait_for_build():
    """Returns the error of the first build that ends."""

    def find_outcome():
        index = get_vector_index()
        return (index.error or not (index.is_pending or index.unindexed_row_count)) and index

    index = wait_until(find_outcome, 90)
    assert index, get_vector_index()
    return index.error


with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table, rows = register_json_table(cluster, build_rows(generate_vectors(600, 8, seed=1)))
    table.create_index("vector", "IVF_FLAT", num_partitions=2)
    assert wait_for_build() is None
    table.snapshot().to_lance().insert(rows.take(list(range(len(rows))) * 3))
    actual = wait_for_build(), get_vector_index().segment_count
finish(actual == (None, 1), "no error, and 1 segment of a new model", actual)
