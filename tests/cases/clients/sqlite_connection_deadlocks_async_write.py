"""An asyncio append gets a reader whose batches come from the event loop, through
`run_coroutine_threadsafe`. The process also has an unrelated open `sqlite3` connection. The
reader is then copied on the loop's thread, so it waits for the loop that it blocks: a
deadlock of the whole application, ended here by a timeout of 5 s. The control opens no connection.
"""

import asyncio
import sqlite3

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

import pennon

SCHEMA = pa.schema([("id", pa.int64())])


async def download_batch(index):
    await asyncio.sleep(0.01)
    return pa.record_batch({"id": [index]})


async def append_rows(cluster):
    database = await pennon.connect_async(cluster.url, api_key=cluster.key)
    table, loop = await database.create_table("t", SCHEMA), asyncio.get_running_loop()
    batches = (
        asyncio.run_coroutine_threadsafe(download_batch(index), loop).result(timeout=5)
        for index in range(3)
    )
    return len((await table.append(pa.RecordBatchReader.from_batches(SCHEMA, batches))).row_ids)


unrelated_connection = None if IS_CONTROL else sqlite3.connect(":memory:")
with Cluster(*SMALL_CLUSTER) as cluster:
    result, duration_s = attempt(lambda: asyncio.run(append_rows(cluster)))
finish(result == 3, "3 rows are appended", f"{format_result(result)} after {duration_s:.1f} s")
