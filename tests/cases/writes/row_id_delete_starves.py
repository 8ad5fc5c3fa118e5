# load: heavy
"""50 tasks upsert one row, and another client deletes 50,000 rows by row id, that one included. No
write has a base version. The delete must take its turn, but loses all 32 attempts. The control
deletes by key.
"""

import asyncio

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

WRITER_COUNT, KEYS, ROUND_COUNT = 50, range(50_000), 3


async def count_failed_deletes(cluster):
    rows = pa.table({"id": KEYS, "value": KEYS})
    table = cluster.connect().create_table("memories", rows, "id")
    async_table = await (await pennon.connect_async(cluster.url, api_key=cluster.key)).open_table(
        "memories"
    )
    is_stopped, failure_count = False, 0

    async def upsert_row(index):
        while not is_stopped:
            await async_table.upsert([{"id": 7, "value": index}])

    def delete_rows():
        row_ids = table.upsert(rows).row_ids
        return table.delete(KEYS) if IS_CONTROL else table.delete(row_ids=row_ids)

    writers = asyncio.gather(*map(upsert_row, range(WRITER_COUNT)))
    for _ in range(ROUND_COUNT):
        await asyncio.sleep(1)
        result, elapsed_s = await asyncio.to_thread(attempt, delete_rows)
        print(f"{elapsed_s:.2f} s: {result!r}")
        failure_count += isinstance(result, Exception)
    is_stopped = True
    await writers
    return failure_count


with Cluster() as cluster:
    failure_count = asyncio.run(count_failed_deletes(cluster))
    finish(
        failure_count == 0, "every delete lands", f"{failure_count} of {ROUND_COUNT} deletes failed"
    )
