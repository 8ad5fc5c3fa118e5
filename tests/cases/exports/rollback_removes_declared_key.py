"""A table is registered with `primary_key`, and rolled back to a version from before that. The
rollback removes the key, and an append then duplicates one.

With --control it is rolled back to the registration's own version.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    plain_version = (
        Bucket(cluster)
        .write_dataset(pa.table({"id": [1, 2], "text": ["a", "b"]}), "old/t.lance")
        .version
    )
    table = cluster.connect().register_table("t", "old/t.lance", primary_key="id")
    registered_version = table.describe().version
    table.upsert([{"id": 1, "text": "mistake"}])
    rollback, _ = attempt(
        open_dataset(cluster, version=registered_version if IS_CONTROL else plain_version).restore
    )
    append, _ = attempt(lambda: table.append([{"id": 1, "text": "duplicate"}]))
    primary_key, keys = (
        table.describe().primary_key,
        sorted(open_dataset(cluster).to_table()["id"].to_pylist()),
    )
finish(
    primary_key == "id" and keys == [1, 2],
    "primary_key is 'id', and the keys are [1, 2]",
    f"rollback: {format_result(rollback)}; append: {format_result(append)}; primary_key is {primary_key!r}; the keys are {keys}",
)
