"""A list column is rewritten in place and dropped, and a new column gets its field id. After a
later drop of another column, take and get of the rows appended in between fail with `Internal`,
while a Lance scan reads them. With --control the list is not rewritten.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    rows = pa.table(
        {"id": range(10), "obsolete": range(10), "text": ["old"] * 10, "tags": [["a"]] * 10}
    )
    table = cluster.connect().create_table("t", rows, primary_key="id")
    dataset = table.snapshot().to_lance()
    if not IS_CONTROL:
        tags = pa.table(
            {"id": [1], "tags": [["b"]]},
            pa.schema([dataset.schema.field("id"), dataset.schema.field("tags")]),
        )
        dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns").execute(
            tags
        )
    dataset.drop_columns(["tags"])
    dataset.add_columns({"bucket": "id % 4"})
    table.append([{"id": 10, "obsolete": 10, "text": "new", "bucket": 2}])
    table.snapshot().to_lance().drop_columns(["obsolete"])
    expected = table.snapshot().to_lance().to_table(filter="id = 10").to_pylist()
    actual, _ = attempt(lambda: table.get(keys=[10]).to_pylist())
finish(actual == expected, expected, repr(actual))
