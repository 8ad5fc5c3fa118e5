"""An `atexit` handler flushes 30 writes through an event loop on a daemon thread. Each first sleeps for a
second, so a timeout of 10 s leaves 9 rows. With 16d2364 all land in 2 s.

Broken promise: asyncio "gives the same API" (clients.md).

Cause: `_yield_to_exit` also delays the jobs for which a handler waits. --control flushes before the exit.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

PROGRAM = """
import asyncio, atexit, sys, threading, pennon, pyarrow as pa

url, key, is_control = sys.argv[1:]
rows = pa.table({"id": pa.repeat(1, 3_000_000)})

async def open_table():
    return await (await pennon.connect_async(url, key)).open_table("t")

async def append_rows():
    for index in range(30):
        await table.append(rows.slice(index, 1))

def flush_rows():
    asyncio.run_coroutine_threadsafe(asyncio.wait_for(append_rows(), 10), loop).result()

table = asyncio.run(open_table())
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
flush_rows() if is_control == "True" else atexit.register(flush_rows)
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}])
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    process, duration_s = attempt(lambda: subprocess.run(command, capture_output=True, text=True))
    row_count = table.take(range(1, 100)).num_rows
finish(
    row_count == 30, "30 rows", f"{row_count} rows in {duration_s:.1f} s {process.stderr[-60:]!r}"
)
