"""After a purge, a job appends wrong rows, and the indexer trains the vector index again. A rollback to the
retained version before that append is refused, because the segment that the purge itself built counts as
older than the purge. With `--drop`, the rollback undoes a `drop_index`. The control has no purge.
"""

import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, finish
from support.indexer import IndexedCluster, wait_until_indexed
from support.searches import build_rows, generate_vectors

ROW_COUNT = 1000
vectors = generate_vectors(3 * ROW_COUNT, 8, seed=1)

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", build_rows(vectors[:ROW_COUNT]), primary_key="id")
    table.create_index("vector", "IVF_FLAT")
    assert wait_until_indexed(table)
    table.delete(keys=[0])
    if not IS_CONTROL:
        table.purge()
    dataset = table.snapshot().to_lance()
    if "--drop" in sys.argv:
        table.drop_index("vector_idx")
    else:
        table.append(build_rows(vectors[ROW_COUNT:], ROW_COUNT))
        assert wait_until_indexed(table)
    error, _ = attempt(dataset.restore)
    actual = table.snapshot().to_lance().count_rows(), len(table.list_indexes()), error
expected = ROW_COUNT - 1, 1, None
finish(actual == expected, expected, actual)
