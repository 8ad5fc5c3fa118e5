"""Regression of 434dc0f. In an `atexit` handler, each asyncio write of a reader, or of a slice of a table over
16 MiB, first sleeps for a second. A flush of 30 small writes takes 30 s instead of under 1 s, and one with a
timeout of 10 s writes a third of its rows. With 16d2364 all land.

Broken promise: asyncio "gives the same API" (clients.md); a program that worked with the release fails.

Cause: `_yield_to_exit` (python/pennon/_threads.py) does not check that its caller is a daemon thread. During
`atexit` the main thread counts as not alive, so its own jobs are delayed too.

With --control the flush runs before the main thread returns.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

PROGRAM = """
import asyncio, atexit, sys, pennon, pyarrow as pa

url, key, is_control = sys.argv[1:]
rows = pa.table({"id": pa.repeat(1, 3_000_000)})

async def open_table():
    return await (await pennon.connect_async(url, key)).open_table("t")

async def append_rows():
    for index in range(30):
        await table.append(rows.slice(index, 1))

def flush_rows():
    asyncio.run(asyncio.wait_for(append_rows(), 10))

table = asyncio.run(open_table())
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
