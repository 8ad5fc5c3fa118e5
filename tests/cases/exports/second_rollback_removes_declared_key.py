"""A table is registered with a key column that its first version lacks. A rollback to that version
is undone by a rollback to the version that was the head at the registration. The key stays removed,
so an append duplicates one.

With --control the first rollback is left out.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    dataset = Bucket(cluster).write_dataset(pa.table({"number": [1, 2]}), "old/t.lance")
    dataset.add_columns({"id": "number"})
    table = cluster.connect().register_table("t", "old/t.lance", primary_key="id")
    for version in [dataset.version] if IS_CONTROL else [1, dataset.version]:
        open_dataset(cluster, version=version).restore()
    append, _ = attempt(lambda: table.append([{"id": 1, "number": 3}]))
    primary_key = table.describe().primary_key
    keys = sorted(open_dataset(cluster).to_table()["id"].to_pylist())
finish(
    primary_key == "id" and keys == [1, 2],
    "primary_key is 'id', and the keys are [1, 2]",
    f"append: {format_result(append)}; primary_key is {primary_key!r}; the keys are {keys}",
)
