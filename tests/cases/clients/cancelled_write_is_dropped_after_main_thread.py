"""A running process drops a cancelled asyncio write if its main thread has returned.

Trigger: the loop runs on a non-daemon thread, and the main thread has returned. An upsert has a transaction id and
dicts that omit different columns. It is cancelled while the node pauses for 8 s. No schema changes.

Broken promise: "Cancelling a write does not cancel its commit, unless its rows are still being copied" (clients.md).

Cause: `resume_write` (python/pennon/_asyncio.py) takes `not main_thread().is_alive()` for an exit, and returns without
sending the write after 5 s. `has_unknown_column` counts the marker `NAME.omitted` as an unknown column, so this write
is deferred although the cached schema is current. With --control the main thread joins the loop's thread.
"""

import os
import signal
import subprocess
import sys
import time

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until

PROGRAM = """
import asyncio, contextlib, sys, threading, pandas, pennon

async def write_rows():
    db = await pennon.connect_async(sys.argv[1], sys.argv[2])
    table = await db.open_table("t")
    await table.upsert([{"id": 0}])
    print(flush=True)
    input()
    rows = [{"id": 1, "label": "a"}, {"id": 2}]
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(table.upsert(rows, transaction_id=db.create_transaction_id()), 1)
    print(flush=True)
    await asyncio.sleep(120)

thread = threading.Thread(target=lambda: asyncio.run(write_rows()))
thread.start()
if sys.argv[3] == "True":
    thread.join()
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "label": ""}], "id")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(process)
    assert process.stdout.readline()
    os.kill(cluster.caches[0]["pid"], signal.SIGSTOP)
    try:
        print(file=process.stdin, flush=True)
        assert process.stdout.readline()
        time.sleep(7)
    finally:
        os.kill(cluster.caches[0]["pid"], signal.SIGCONT)
    wait_until(lambda: table.get([1, 2]).num_rows == 2, 15)
    assert process.poll() is None
    row_count = table.get([1, 2]).num_rows
finish(row_count == 2, "2 rows", f"{row_count} rows")
