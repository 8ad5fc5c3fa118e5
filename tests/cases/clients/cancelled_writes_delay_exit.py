"""Regression of 434dc0f. After its asyncio writes time out in an outage, a program takes minutes to exit.

Trigger: 300 writes with transaction ids have a column that another client has added, and are cancelled while the
node is paused. The exit takes `read_timeout_s` (30 s) for every 32 writes. With 16d2364 it takes under a second.

Broken promise: asyncio "gives the same API" (clients.md); a program that worked with the release hangs.

Cause: `defer_write` (python/pennon/_asyncio.py) queues one schema lookup for each write in `LANCE_POOL`, whose 32
threads the interpreter joins. `to_lance()` and `commit()` use the same queue.

With --control the column is added before the table is opened.
"""

import os
import signal
import subprocess
import sys

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import open_dataset

PROGRAM = """
import asyncio, sys, pennon

async def write_rows():
    db = await pennon.connect_async(sys.argv[1], sys.argv[2])
    table = await db.open_table("t")
    await table.upsert([{"id": 0}])
    print(flush=True)
    input()
    writes = [
        table.upsert([{"id": key, "label": "a"}], transaction_id=db.create_transaction_id())
        for key in range(300)
    ]
    await asyncio.gather(*[asyncio.wait_for(write, 1) for write in writes], return_exceptions=True)

asyncio.run(write_rows())
print(flush=True)
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    cluster.connect().create_table("t", [{"id": 0}], "id")
    if IS_CONTROL:
        open_dataset(cluster, "t").add_columns(pa.field("label", pa.string()))
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(process)
    assert process.stdout.readline()
    if not IS_CONTROL:
        open_dataset(cluster, "t").add_columns(pa.field("label", pa.string()))
    os.kill(cluster.caches[0]["pid"], signal.SIGSTOP)
    try:
        print(file=process.stdin, flush=True)
        assert process.stdout.readline()
        wait_until(lambda: process.poll() is not None, 70)
        exit_status = process.poll()
    finally:
        os.kill(cluster.caches[0]["pid"], signal.SIGCONT)
finish(exit_status == 0, "exit status 0 within 70 s", exit_status)
