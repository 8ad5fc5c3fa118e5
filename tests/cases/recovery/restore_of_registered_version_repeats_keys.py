"""A table is deduplicated, as registration demands, and registered. A restore of the version before
the deduplication is accepted, so a key has two live rows, and an acknowledged delete of that key
leaves one. With --control the old version has no repeated key.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import KEY_METADATA, Bucket, open_dataset

SCHEMA = pa.schema([pa.field("id", pa.int64(), False, KEY_METADATA), ("text", pa.string())])

with Cluster(*SMALL_CLUSTER) as cluster:
    dataset = Bucket(cluster).write_dataset(
        pa.table({"id": [1, 2], "text": ["first", "other"]}, SCHEMA),
        "old/t.lance",
        enable_stable_row_ids=True,
    )
    dataset.insert(pa.table({"id": [3 if IS_CONTROL else 1], "text": ["second"]}, SCHEMA))
    dataset.delete("text = 'second'")
    call_route(cluster, "register", {"location": "old/t.lance"})
    restore_result, _ = attempt(lambda: open_dataset(cluster, version=2).restore())
    table = cluster.connect().open_table("t")
    restored_rows = open_dataset(cluster).to_table(filter="id = 1").to_pylist()
    delete_result, _ = attempt(lambda: table.delete(keys=[1]).version)
    scanned_rows = open_dataset(cluster).to_table(filter="id = 1").to_pylist()
    fetched_rows, _ = attempt(lambda: table.get([1]).to_pylist())
finish(
    len(restored_rows) == 1 and scanned_rows == fetched_rows == [],
    "one row with key 1 after the restore or its refusal, and none after delete(keys=[1])",
    f"restore: {format_result(restore_result)}; rows with key 1: {restored_rows}; delete: version "
    f"{format_result(delete_result)}; then scan: {scanned_rows}, get: {format_result(fetched_rows)}",
)
