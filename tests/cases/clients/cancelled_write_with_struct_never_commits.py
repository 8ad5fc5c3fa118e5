"""Cancelling an asyncio write cancels its commit, although its rows have been copied.

The write has a struct value and a transaction id, so it first asks for the schema, and is cancelled
meanwhile. --control passes no id.
"""

import asyncio
import contextlib
import os
import signal

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until

import pennon


async def cancel_write(cluster):
    db = await pennon.connect_async(cluster.url, cluster.key)
    table = await db.create_table("t", [{"id": 0, "metadata": {"rank": 0}}], "id")
    transaction_id = None if IS_CONTROL else db.create_transaction_id()
    write = table.upsert([{"id": 1, "metadata": {"rank": 1}}], transaction_id=transaction_id)
    os.kill(cluster.catalogs[0]["pid"], signal.SIGSTOP)
    try:
        await asyncio.sleep(0.1)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(write, 1)
    finally:
        os.kill(cluster.catalogs[0]["pid"], signal.SIGCONT)
    return table


with Cluster(*SMALL_CLUSTER) as cluster:
    async_table = asyncio.run(cancel_write(cluster))
    table = cluster.connect().open_table("t")
    has_landed = wait_until(lambda: table.get([1]).num_rows == 1, 15)
    finish(has_landed, "the cancelled write lands", f"has_landed={has_landed}")
