"""pylance adds a nullable struct column to a table in file format 2.0. Native writers that omit it
are then refused, and compaction fails for good, although pylance's append of the same rows lands.
With --control the table has format 2.1.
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
    wait_until,
)
from support.lance_clients import KEY_METADATA, Bucket, open_dataset

SCHEMA = pa.schema([pa.field("id", pa.int64(), False, KEY_METADATA), ("text", pa.string())])

with Cluster(*SMALL_CLUSTER) as cluster:
    Bucket(cluster).write_dataset(
        pa.table({"id": range(100), "text": ["a"] * 100}, SCHEMA),
        "old/t.lance",
        enable_stable_row_ids=True,
        data_storage_version="2.1" if IS_CONTROL else "2.0",
    )
    call_route(cluster, "register", {"location": "old/t.lance"})
    table, dataset = cluster.connect().open_table("t"), open_dataset(cluster)
    dataset.add_columns(pa.field("source", pa.struct([("url", pa.string())])))
    dataset.insert(pa.table({"id": [100], "text": ["a"]}, SCHEMA))
    results = [
        attempt(lambda: table.append([{"id": 101, "text": "a"}]))[0],
        attempt(lambda: table.update([{"id": 99, "text": "b"}]))[0],
    ]
    table.delete(keys=list(range(80)))
    is_compacted = wait_until(lambda: open_dataset(cluster).get_fragment(0) is None, 40)
    failure_count = cluster.metric(cluster.caches[0], "pennon_job_failures_total")
finish(
    is_compacted and not any(isinstance(result, Exception) for result in results),
    "the append and the update land, and the sparse fragment is compacted",
    f"append: {format_result(results[0])}; update: {format_result(results[1])}; compacted: {is_compacted}, "
    f"after {failure_count:.0f} job failures",
)
