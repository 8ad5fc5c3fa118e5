"""A cancelled asyncio write of a newly added map column never lands, and its unchanged repeat is refused.

It is cancelled while it asks for the schema, and is sent as converted with the stale one. That
rejection becomes the outcome of its transaction id. --control cancels nothing.
"""

import asyncio
import copy

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, format_result, wait_until
from support.lance_clients import open_dataset

import pennon

ROWS = [{"id": 1, "labels": {"team": "a"}}]


async def cancel_and_repeat_write(cluster):
    db = await pennon.connect_async(cluster.url, cluster.key)
    table = await db.create_table("t", [{"id": 0}], "id")
    open_dataset(cluster, "t").add_columns(pa.field("labels", pa.map_(pa.string(), pa.string())))
    transaction_id = db.create_transaction_id()
    rows = copy.deepcopy(ROWS)
    task = asyncio.create_task(table.append(rows, transaction_id=transaction_id))
    await asyncio.sleep(0)
    if not IS_CONTROL:
        task.cancel()
    await asyncio.wait([task])
    rows[0]["labels"].clear()
    reader = cluster.connect().open_table("t")
    has_landed = await asyncio.to_thread(wait_until, lambda: reader.get([1]).num_rows == 1, 15)
    try:
        return has_landed, await table.append(ROWS, transaction_id=transaction_id)
    except pennon.PennonError as error:
        return has_landed, error


with Cluster(*SMALL_CLUSTER) as cluster:
    has_landed, result = asyncio.run(cancel_and_repeat_write(cluster))
    row_count = cluster.connect().open_table("t").get([1]).num_rows
is_right = has_landed and row_count == 1 and not isinstance(result, Exception)
finish(
    is_right,
    "the row, and a commit",
    f"{has_landed=}, {row_count} rows, and {format_result(result)}",
)
