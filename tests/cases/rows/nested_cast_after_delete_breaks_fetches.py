"""A row is deleted, and pylance then casts a field of a list of structs. Lance scans the table, but
a native get or update of a live row of that fragment fails with Internal. With --control no row is
deleted.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

SCHEMA = pa.schema(
    [
        ("id", pa.int64()),
        ("text", pa.string()),
        ("spans", pa.list_(pa.struct([("start", pa.int32()), ("label", pa.string())]))),
    ]
)
ROWS = [
    {"id": key, "text": "a", "spans": [{"start": key, "label": "x"}] * (1 + key % 3)}
    for key in range(20)
]

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", pa.Table.from_pylist(ROWS, SCHEMA), primary_key="id"
    )
    if not IS_CONTROL:
        table.delete(keys=[1])
    dataset = open_dataset(cluster)
    dataset.alter_columns({"path": "spans.item.start", "data_type": pa.int64()})
    assert open_dataset(cluster).to_table().to_pylist()[-1] == ROWS[-1]
    fetched_rows, _ = attempt(lambda: table.get([19]).to_pylist())
    update_result, _ = attempt(lambda: table.update([{"id": 19, "text": "b"}]))
finish(
    fetched_rows == ROWS[-1:] and not isinstance(update_result, Exception),
    f"get: {ROWS[-1:]}; the update lands",
    f"get: {format_result(fetched_rows)}; update: {format_result(update_result)}",
)
