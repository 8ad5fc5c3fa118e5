"""In a table without a primary key, `price` is renamed to `dollars`, and a new `price` holds cents.
An append with an older base version lands, and stores its dollars as cents.

With --control the table has a primary key.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, restart_cache_nodes

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", pa.table({"id": [1], "price": [5]}), "id" if IS_CONTROL else None
    )
    read = table.describe()
    dataset = table.snapshot().to_lance()
    dataset.alter_columns({"path": "price", "name": "dollars"})
    dataset.add_columns({"price": "dollars * 100"})

    def append(base_version):
        rows = pa.table({"id": [2], "price": [7]})
        return cluster.post(
            "/v1/table/t/insert", rows, base_version=base_version, table_id=read.table_id
        )

    kinds = [append(read.version).json().get("kind")]
    # The node then does not hold the base version.
    restart_cache_nodes(cluster)
    kinds.append(append(read.version).json().get("kind"))
    table = cluster.connect().open_table("t")
    version = table.describe().version
    table.append([{"id": 3, "price": 100, "dollars": 1}])
    restart_cache_nodes(cluster)
    is_accepted = append(version).ok
finish(
    kinds == ["Conflict"] * 2 and is_accepted,
    "two conflicts, and an append on the new schema lands",
    (kinds, is_accepted),
)
