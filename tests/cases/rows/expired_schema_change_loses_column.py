"""A pylance 14 handle is older than another client's new column, whose version has expired. Its
`compact_files`, `update`, `drop_columns` of another column and `add_columns(field)` succeed, and
erase the new column's values, remove it, or give its values to the added column. With --control no
version expires.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
OPERATIONS = {
    "compact_files": lambda dataset: dataset.optimize.compact_files(),
    "update": lambda dataset: dataset.update({"count": "0"}, "id = 1"),
    "drop_columns": lambda dataset: dataset.drop_columns(["count"]),
    "add_columns": lambda dataset: dataset.add_columns(pa.field("extra", pa.int64())),
}
RETENTION_S = 3600 if IS_CONTROL else 2

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    tables, stale_datasets, results = {}, {}, {}
    for name in OPERATIONS:
        rows = pa.table({"id": [1, 2], "count": [1, 2]})
        tables[name] = table = cluster.connect().create_table(name, rows, primary_key="id")
        table.append([{"id": 3, "count": 3}])
        stale_datasets[name] = table.snapshot().to_lance()
        stale_datasets[name].tags.create("second", 2)
        open_dataset(cluster, name).add_columns({"score": "count * 10"})
        table.append([{"id": 4}])

    def has_expired(name):
        return all(entry["version"] != 3 for entry in open_dataset(cluster, name).versions())

    assert IS_CONTROL or wait_until(lambda: all(map(has_expired, OPERATIONS)), 60), "no expiry"
    for name, run_operation in OPERATIONS.items():
        attempt(lambda: run_operation(stale_datasets[name]))
        results[name] = tables[name].get([1, 2]).to_pydict()
finish(
    all(columns.get("score") == [10, 20] for columns in results.values()),
    "column score keeps [10, 20]",
    results,
)
