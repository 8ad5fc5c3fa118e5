"""A program whose event loop runs on a daemon thread dies of SIGABRT at a normal exit, if an `atexit` handler takes
over a second while the loop keeps appending readers.

Broken promise: asyncio "gives the same API" (clients.md). 16d2364 aborts too.

Cause: `_yield_to_exit` (python/pennon/_threads.py) ends after a second, and the job then starts a thread that the
interpreter no longer joins. Finalization ends that thread inside a native call.

With --control there is no handler.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

PROGRAM = """
import asyncio, atexit, sys, threading, time, pennon, pyarrow as pa

batch, has_started = pa.record_batch({"id": [1]}), threading.Event()

def generate_batches():
    for _ in range(900):
        time.sleep(0.001)
    yield batch

async def write_rows():
    table = await (await pennon.connect_async(sys.argv[1], sys.argv[2])).open_table("t")
    while True:
        await table.append(pa.RecordBatchReader.from_batches(batch.schema, generate_batches()))
        has_started.set()

threading.Thread(target=asyncio.run, args=[write_rows()], daemon=True).start()
assert has_started.wait(30)
if sys.argv[3] == "False":
    atexit.register(time.sleep, 1.5)
"""

with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor() as executor:
    cluster.connect().create_table("t", [{"id": 0}])
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    results = executor.map(
        lambda _: subprocess.run(command, capture_output=True, text=True, timeout=60), range(3)
    )
    outcomes = [(result.returncode, result.stderr[:40]) for result in results]
finish(all(status == 0 for status, _ in outcomes), "exit status 0", outcomes)
