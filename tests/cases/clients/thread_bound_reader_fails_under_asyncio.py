# expected-failure: strict
"""An asyncio append gets a reader whose source works only on the thread that created it. The reader
is copied on another thread, so it fails. With --control the caller passes `reader.read_all()`.
"""

import asyncio
import threading

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

import pennon

SCHEMA = pa.schema([("id", pa.int64())])


async def append_rows(cluster):
    source = threading.local()
    source.ids = [1, 2, 3]
    batches = (pa.record_batch({"id": [source.ids[index]]}) for index in range(3))
    reader = pa.RecordBatchReader.from_batches(SCHEMA, batches)
    database = await pennon.connect_async(cluster.url, api_key=cluster.key)
    table = await database.open_table("t")
    return len((await table.append(reader.read_all() if IS_CONTROL else reader)).row_ids)


with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", SCHEMA)
    result, _ = attempt(lambda: asyncio.run(append_rows(cluster)))
finish(result == 3, "3 rows are appended", format_result(result))
