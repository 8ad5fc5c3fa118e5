"""After pylance drops a list column of a legacy-format table, every fetch of an uncached row fails.

With --control the table has format 2.1.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table(
        {
            "id": [1, 2],
            "text": ["a", "b"],
            "tags": [["x"], ["y", "z"]],
            "point": [{"x": 1, "path": [[1]]}] * 2,
            "counts": [[1], [2]],
        }
    )
    Bucket(cluster).write_dataset(
        rows, "old/t.lance", data_storage_version="2.1" if IS_CONTROL else "legacy"
    )
    assert (
        cluster.connect().register_table("t", "old/t.lance", primary_key="id").get([1, 2]).num_rows
        == 2
    )
    open_dataset(cluster).drop_columns(["tags", "point.path"])
    open_dataset(cluster).alter_columns({"path": "counts.item", "data_type": pa.int32()})
    expected = open_dataset(cluster).to_table().to_pylist()
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    actual, _ = attempt(lambda: cluster.connect().open_table("t").get([1, 2]).to_pylist())
finish(actual == expected, expected, format_result(actual))
