"""An asyncio append with a transaction_id is cancelled by a timeout and lands. Its repeat meets a
restart of the cache node. The repeat raises `UnavailableError`, which means that the write did not
land, and a new attempt stores the row twice.
"""

import asyncio

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, finish

import pennon


async def append_with_retries(cluster):
    database = await pennon.connect_async(cluster.url, cluster.key, write_timeout_s=3)
    table = await database.create_table("events", pa.schema([("text", pa.string())]))
    rows, transaction_id = [{"text": "once"}], database.create_transaction_id()
    try:
        await asyncio.wait_for(table.append(rows, transaction_id=transaction_id), 0.02)
    except TimeoutError:
        await asyncio.sleep(2)
    if not IS_CONTROL:
        cluster.kill(cluster.caches[0])
    [outcome] = await asyncio.gather(
        table.append(rows, transaction_id=transaction_id), return_exceptions=True
    )
    if not IS_CONTROL:
        cluster.start(cluster.caches[0])
    table = cluster.connect().open_table("events")
    if isinstance(outcome, pennon.UnavailableError):
        table.append(rows)
    return outcome, table.describe().row_count


with Cluster("--cache-nodes", 1) as cluster:
    outcome, row_count = asyncio.run(append_with_retries(cluster))
    finish(
        row_count == 1,
        "the first outcome or OutcomeUnknown, and 1 row",
        f"{outcome!r:.60}, and {row_count} rows",
    )
