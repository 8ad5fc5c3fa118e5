"""Six updates a second, of 60 vectors each, share one row while the store fails for 140 s. The
abandoned updates stay in that row's queue with their messages, so the node keeps refusing other
tables' writes. The control's updates share no row.
"""

import asyncio
import itertools

import numpy as np
import pyarrow as pa
import requests
from support.harness import IS_CONTROL, Cluster, attempt, finish

import pennon

ROW_COUNT, DIMENSION, UPDATES_PER_S, CLIENT_COUNT, OUTAGE_S, RECOVERY_S = 60, 768, 6, 40, 140, 20
VECTORS = pa.FixedSizeListArray.from_arrays(
    np.random.rand(ROW_COUNT * DIMENSION).astype("float32"), DIMENSION
)


def build_rows(block_index, has_shared_row=False):
    keys = np.arange(ROW_COUNT) + block_index * ROW_COUNT
    keys[0] = 0 if has_shared_row else keys[0]
    return pa.table({"id": keys, "vector": VECTORS})


def set_store_behavior(cluster, **behavior):
    store = cluster.ready["store"]
    headers = {"authorization": f"Bearer {store['secret_access_key']}"}
    requests.put(
        f"{store['endpoint']}/_control/behavior", json=behavior, headers=headers
    ).raise_for_status()


async def send_updates(tables):
    updates = []
    for index in itertools.count():
        update = tables[index % CLIENT_COUNT].update(build_rows(index % 500, not IS_CONTROL))
        updates.append(asyncio.gather(update, return_exceptions=True))
        await asyncio.sleep(1 / UPDATES_PER_S)


async def write_after_outage(cluster):
    database = cluster.connect(write_timeout_s=3)
    cluster.connect().create_table("memories", pa.concat_tables(map(build_rows, range(500))), "id")
    other_table = database.create_table("other", build_rows(0), "id")
    clients = [
        await pennon.connect_async(cluster.url, api_key=cluster.key) for _ in range(CLIENT_COUNT)
    ]
    load = asyncio.create_task(
        send_updates([await client.open_table("memories") for client in clients])
    )
    set_store_behavior(cluster, error_rate=1.0)
    await asyncio.sleep(OUTAGE_S)
    set_store_behavior(cluster)
    await asyncio.sleep(RECOVERY_S)
    results = [
        (await asyncio.to_thread(attempt, lambda: other_table.upsert(build_rows(0))))[0]
        for _ in range(4)
    ]
    load.cancel()
    return [result for result in results if isinstance(result, Exception)]


with Cluster("--cache-nodes", 1) as cluster:
    errors = asyncio.run(write_after_outage(cluster))
    finish(
        not errors,
        f"another table's writes land {RECOVERY_S} s after the outage",
        f"{len(errors)} of 4 failed: {errors[:1]}",
    )
