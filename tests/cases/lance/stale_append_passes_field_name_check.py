"""A new column gets the field id of a dropped one, and has the name and type of any other field of
the old schema, at any depth. An append from an older pylance handle then lands with the dropped
column's values in the new one. With --control the new column has an unused name.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import open_dataset


def append_from_stale_handle(cluster, name, values, dropped_names, added_name):
    """Returns the non-null values of the new column."""
    added_name = "unused" if IS_CONTROL else added_name
    rows = pa.Table.from_pylist([{"id": 1, **values}])
    table = cluster.connect().create_table(name, rows, primary_key="id")
    stale_dataset = open_dataset(cluster, name)
    table.snapshot().to_lance().drop_columns(dropped_names)
    # As a compaction would, this removes the last file that holds the dropped fields.
    table.upsert([{"id": 1}])
    table.snapshot().to_lance().add_columns(pa.field(added_name, pa.string()))
    rows = pa.Table.from_pylist([{"id": 2, **values}], stale_dataset.schema)
    attempt(lambda: stale_dataset.insert(rows))
    return table.get([1, 2])[added_name].drop_null().to_pylist()


with Cluster(*SMALL_CLUSTER) as cluster:
    emails = append_from_stale_handle(
        cluster, "top_level", {"name": "Bob", "email": "b@example.com"}, ["name", "email"], "email"
    )
    names = append_from_stale_handle(
        cluster, "nested", {"author": {"name": "Bob"}, "email": "b@example.com"}, ["email"], "name"
    )
finish(
    "Bob" not in emails and not names,
    "no new column holds a value of another column",
    f"top_level: column email holds {emails}; nested: column name holds {names}",
)
