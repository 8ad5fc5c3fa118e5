"""A stale pylance handle declares the primary key on another column than the one that it names.

Trigger: a handle is open while an overwrite reorders the columns, and that version expires. The handle
then calls `update_field_metadata`. `--control` retains the overwrite, and Lance reports the conflict.

Broken: B5, and lance.md: a commit is refused if it "changes columns, and a version after the one that it
read has expired". The key, which Lance cannot change again, is then `owner` instead of `id`, so
`get` returns another row.

Cause: an UpdateConfig names fields by id. `find_dependency_version` (`translate/permissions.rs`) exempts
it even if it changes the schema, and Lance 15 ignores a gap for it.
"""

import os
import time

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options, open_dataset

SCHEMA = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in ["id", "owner"]])
KEY_METADATA = {"lance-schema:unenforced-primary-key": "true"}

with Cluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    rows = pa.table({"id": [1, 2], "owner": [2, 1]}, SCHEMA)
    table = cluster.connect().create_table("t", rows, retention_s=None if IS_CONTROL else 1)
    dataset = open_dataset(cluster)
    options = build_table_options(cluster) | {"mode": "overwrite", "enable_stable_row_ids": True}
    lance.write_dataset(rows.select(["owner", "id"]), **options)
    table.append([{"id": 3, "owner": 3}])
    time.sleep(2)
    result, _ = attempt(lambda: dataset.update_field_metadata({"id": KEY_METADATA}))
    primary_key = table.describe().primary_key
    key_rows = primary_key and table.get([1]).to_pylist()
    finish(
        primary_key in (None, "id"),
        "a refusal, or the key `id`",
        f"result {format_result(result)}; key {primary_key}; get([1]) returns {key_rows}",
    )
