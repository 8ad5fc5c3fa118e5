"""A Lance client fills the nulls of a column with merge_insert and then makes it non-nullable. Once
the row pages leave the cache, every take and get of those rows fails with `Internal`, while a Lance
scan reads them. With --control the column stays nullable.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    rows = pa.table(
        {
            "id": range(100),
            "text": [f"text {key}" for key in range(100)],
            "language": [None if key % 10 == 0 else "de" for key in range(100)],
        }
    )
    table = cluster.connect().create_table("t", rows, primary_key="id")
    dataset = table.snapshot().to_lance()
    backfill = pa.table(
        {"id": range(0, 100, 10), "language": ["en"] * 10},
        pa.schema([dataset.schema.field("id"), dataset.schema.field("language")]),
    )
    dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns").execute(
        backfill
    )
    if not IS_CONTROL:
        dataset.alter_columns({"path": "language", "nullable": False})
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    table = cluster.connect().open_table("t")
    expected = (
        table.snapshot().to_lance().to_table(filter="id IN (1, 10)").sort_by("id").to_pylist()
    )
    actual, _ = attempt(lambda: table.get(keys=[1, 10]).to_pylist())
    print(
        "take of another column:", attempt(lambda: table.take([1], columns=["text"]).to_pylist())[0]
    )
    print("update of another column:", attempt(lambda: table.update([{"id": 2, "text": "new"}]))[0])
finish(actual == expected, expected, repr(actual))
