"""A column is dropped and added again with `to_lance().add_columns(field)`. An insert, merge_insert
or update from an older pylance handle must be rejected, or keep its values of that column. In the
control, unmodified pylance adds the column.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import open_dataset


def build_row(dataset, key):
    return pa.table({"id": [key], "summary": ["new"]}, dataset.schema)


WRITES = {
    "insert": (2, lambda dataset: dataset.insert(build_row(dataset, 2))),
    "merge_insert": (
        1,
        lambda dataset: (
            dataset.merge_insert("id").when_matched_update_all().execute(build_row(dataset, 1))
        ),
    ),
    "update": (1, lambda dataset: dataset.update({"summary": "'new'"}, "id = 1")),
}

acknowledged_values = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    for name, (key, write_row) in WRITES.items():
        rows = pa.table({"id": [0, 1], "summary": ["old", "old"]})
        table = cluster.connect().create_table(name, rows, primary_key="id")
        stale_dataset = open_dataset(cluster, name)
        dataset = open_dataset(cluster, name) if IS_CONTROL else table.snapshot().to_lance()
        dataset.drop_columns(["summary"])
        dataset.add_columns(pa.field("summary", pa.string()))
        if not isinstance(attempt(lambda: write_row(stale_dataset))[0], Exception):
            acknowledged_values[name] = table.get([key])["summary"].to_pylist()
finish(
    all(values == ["new"] for values in acknowledged_values.values()),
    "each write is rejected, or its row has the summary 'new'",
    f"summaries after acknowledged writes: {acknowledged_values}",
)
