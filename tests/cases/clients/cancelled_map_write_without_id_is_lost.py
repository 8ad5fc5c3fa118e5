"""A cancelled asyncio write of a newly added map column never lands if it has no `transaction_id`. No fault is needed.

Broken promise: "Cancelling a write does not cancel its commit, unless its rows are still being copied" (clients.md).

Cause: without an id, `_write_rows` sends the dicts as structs, and relies on `_run_with_current_schema` to convert
them again after the refusal. The cancellation ends that coroutine. With --control the write is not cancelled.
"""

import asyncio
import os

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

import pennon


async def write_row():
    database = await pennon.connect_async(cluster.url, cluster.key)
    table = await database.create_table("t", [{"id": 0}], "id")
    open_dataset(cluster).add_columns(pa.field("counts", pa.map_(pa.string(), pa.int64())))
    write = asyncio.create_task(table.upsert([{"id": 1, "counts": {"a": 1}}]))
    await asyncio.sleep(0)
    if not IS_CONTROL:
        write.cancel()
    await asyncio.sleep(5)
    return (await table.get([1])).num_rows


with Cluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    row_count = asyncio.run(write_row())
finish(row_count == 1, "1 row", f"{row_count} rows")
