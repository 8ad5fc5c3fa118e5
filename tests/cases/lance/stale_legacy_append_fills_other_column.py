"""In a table of the legacy format, a new column reuses the field id of a dropped one. An append
from an older handle puts the dropped column's values into it.

With --control the table has format 2.0.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1, 2], "email": ["a@example.com", "b@example.com"]})
    Bucket(cluster).write_dataset(
        rows,
        "old/t.lance",
        data_storage_version="2.0" if IS_CONTROL else "legacy",
        max_rows_per_file=1,
    )
    cluster.connect().register_table("t", "old/t.lance")
    stale_dataset, rows = open_dataset(cluster), pa.table({"id": [3], "email": ["c@example.com"]})
    open_dataset(cluster).drop_columns(["email"])
    open_dataset(cluster).optimize.compact_files()
    # `nullif` makes the column nullable. Lance itself refuses a stale append after a non-nullable column.
    open_dataset(cluster).add_columns({"nickname": "nullif('none', CAST(id AS STRING))"})
    result, _ = attempt(lambda: stale_dataset.insert(rows))
    nicknames, _ = attempt(lambda: open_dataset(cluster).to_table()["nickname"].to_pylist())
finish(
    isinstance(nicknames, list) and "c@example.com" not in nicknames,
    "nickname holds no value of email",
    f"append: {format_result(result)}; nickname holds {format_result(nicknames)}",
)
