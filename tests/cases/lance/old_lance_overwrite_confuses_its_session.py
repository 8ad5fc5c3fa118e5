"""Lance 10 starts the fragment ids again in an overwrite, and its session caches stable row ids by
fragment id. Pennon accepts that overwrite of a table with stable row ids. The session then returns
the `_rowid`s of the replaced rows, so a `take` or a delete of them finds nothing.

A refusal of the overwrite, or of the later read, is right. With --control the current Lance runs.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import open_dataset, rerun_with_pylance

if not IS_CONTROL:
    rerun_with_pylance("10.0.0")


def overwrite_and_read():
    dataset.insert(pa.table({"id": [10, 11, 12]}, dataset.schema), mode="overwrite")
    return dataset.to_table(with_row_id=True)


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": [0, 1, 2]}), primary_key="id")
    dataset = open_dataset(cluster)
    assert dataset.to_table(with_row_id=True)["_rowid"].to_pylist() == [0, 1, 2]
    rows, _ = attempt(overwrite_and_read)
    if isinstance(rows, BaseException):
        finish(True, "a refusal, or the rows' own ids", rows)
    keys = table.take(rows["_rowid"])["id"].to_pylist()
finish(keys == [10, 11, 12], [10, 11, 12], keys)
