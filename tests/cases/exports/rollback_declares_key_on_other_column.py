"""Before a registration, the column `score` is added and dropped, and a cast of `id` reuses its field
id. A rollback to the version with `score` makes that column the primary key, so an append duplicates
an `id`. With --repeated the scores repeat, and the valid rollback is refused.

With --control the cast precedes the drop, so no field id is reused.
"""

import sys

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": pa.array([1, 2], pa.int32()), "text": ["a", "b"]})
    dataset = Bucket(cluster).write_dataset(rows, "old/t.lance")
    dataset.add_columns({"score": "id * 0" if "--repeated" in sys.argv else "id * 10"})
    target_version = dataset.version
    changes = [
        lambda: dataset.drop_columns(["score"]),
        lambda: dataset.alter_columns({"path": "id", "data_type": pa.int64()}),
    ]
    for change in changes[::-1] if IS_CONTROL else changes:
        change()
    table = cluster.connect().register_table("t", "old/t.lance", primary_key="id")
    rollback, _ = attempt(open_dataset(cluster, version=target_version).restore)
    append, _ = attempt(lambda: table.append([{"id": 1, "text": "duplicate", "score": 30}]))
    primary_key = table.describe().primary_key
    keys = sorted(open_dataset(cluster).to_table()["id"].to_pylist())
finish(
    rollback is None and primary_key == "id" and keys == [1, 2],
    "the rollback lands, primary_key is 'id', and the keys are [1, 2]",
    f"rollback: {format_result(rollback)}; append: {format_result(append)}; "
    f"primary_key is {primary_key!r}; the keys are {keys}",
)
