"""A purge fails on a table whose `IVF_PQ` index has too few rows to be trained, and the index is then never
built. The control starts with enough rows.
"""

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, attempt, finish, wait_until
from support.indexer import IndexedCluster

import pennon

INITIAL_ROW_COUNT = 1000 if IS_CONTROL else 100
INDEX_TIMEOUT_S = 90


def create_rows(first_id, row_count):
    vectors = np.random.default_rng(first_id).random(row_count * 32, np.float32)
    return pa.table(
        {
            "id": range(first_id, first_id + row_count),
            "vector": pa.FixedSizeListArray.from_arrays(vectors, 32),
        }
    )


with IndexedCluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table(
        "memories", create_rows(0, INITIAL_ROW_COUNT), primary_key="id"
    )
    table.create_index("vector", "IVF_PQ", metric="cosine")
    wait_until(lambda: not table.list_indexes()[0].is_pending, 120)
    assert not table.list_indexes()[0].is_pending, "the first build did not finish within 120 s"
    table.delete(keys=[7])
    report, _ = attempt(table.purge)
    table.append(create_rows(10_000, 2000))
    wait_until(lambda: table.list_indexes()[0].unindexed_row_count == 0, INDEX_TIMEOUT_S)
    [index] = table.list_indexes()

finish(
    isinstance(report, pennon.PurgeReport) and index.unindexed_row_count == 0,
    f"a PurgeReport, and unindexed_row_count=0 within {INDEX_TIMEOUT_S} s of an append of 2,000 rows",
    f"{report!r}; is_pending={index.is_pending}, unindexed_row_count={index.unindexed_row_count}",
)
