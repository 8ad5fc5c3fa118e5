"""A pylance 15 handle creates an index of a column that another client has dropped, in a version
that has since expired. The commit lands, and Lance's filtered scans of the table then fail. With
--control no version expires.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import open_dataset

RETENTION_S = 3600 if IS_CONTROL else 2
OPERATIONS = {
    "scan": lambda dataset: dataset.to_table(),
    "filtered scan": lambda dataset: dataset.to_table(filter="id = 1"),
    "delete": lambda dataset: dataset.delete("id = 1"),
}

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    rows = pa.table({"id": [1, 2], "count": [1, 2]})
    table = cluster.connect().create_table("t", rows, primary_key="id")
    stale_dataset = open_dataset(cluster)
    open_dataset(cluster).drop_columns(["count"])
    table.append([{"id": 3}])
    assert IS_CONTROL or wait_until(
        lambda: all(entry["version"] != 2 for entry in open_dataset(cluster).versions()), 60
    ), "no expiry"
    attempt(lambda: stale_dataset.create_scalar_index("count", "BTREE"))
    results = {
        name: attempt(lambda: call(open_dataset(cluster)))[0] for name, call in OPERATIONS.items()
    }
errors = {name: str(it)[100:190] for name, it in results.items() if isinstance(it, Exception)}
finish(not errors, "scans and deletes succeed", f"errors: {errors}")
