"""A program cannot exit during an outage if a daemon thread's loop retries a write under `asyncio.wait_for`.

Trigger: the upsert has a transaction id and dicts that omit different columns. The node is killed, each attempt is
cancelled after 2 s, and the main thread returns. With 16d2364 the process exits at once.

Broken promise: asyncio "gives the same API" (clients.md); "An exit waits up to 6 s for it" (journal).

Cause: `defer_write` (python/pennon/_asyncio.py) submits to `LANCE_POOL` without `_yield_to_exit`, and gives each job a
new deadline, so a non-daemon thread is always alive. With --control the dicts have the same columns.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until

PROGRAM = """
import asyncio, contextlib, sys, threading, time, pennon

async def write_rows():
    db = await pennon.connect_async(sys.argv[1], sys.argv[2])
    table = await db.open_table("t")
    rows = [{"id": 1} if sys.argv[3] == "True" else {"id": 1, "label": "a"}, {"id": 2}]
    await table.upsert(rows)
    print(flush=True)
    while True:
        with contextlib.suppress(asyncio.TimeoutError, pennon.PennonError):
            await asyncio.wait_for(table.upsert(rows, transaction_id=db.create_transaction_id()), 2)

threading.Thread(target=lambda: asyncio.run(write_rows()), daemon=True).start()
input()
time.sleep(3)
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0, "label": ""}], "id")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(process)
    assert process.stdout.readline()
    cluster.kill(cluster.caches[0])
    print(file=process.stdin, flush=True)
    wait_until(lambda: process.poll() is not None, 45)
    exit_status = process.poll()
finish(exit_status == 0, "exit status 0 within 45 s", exit_status)
