# expected-failure: race
"""A process aborts with SIGABRT at its exit if a daemon loop writes from readers, and an exit handler that was
registered before `import pennon` takes over 1 s.

Broken promise: asyncio "gives the same API" (clients.md). Cause: that handler runs after `_join_threads`
(python/pennon/_threads.py), and `_yield_to_exit` starts jobs again after `_EXIT_DELAY_S`, which nothing joins.
With --control the handler is registered after the import.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

PROGRAM = """
import asyncio, atexit, sys, threading, time, pandas, pyarrow as pa
if sys.argv[3] == "True":
    import pennon
atexit.register(time.sleep, 1.3)
import pennon

batch, event = pa.record_batch({"id": [1]}), threading.Event()

def read_batches():
    for _ in range(40):
        time.sleep(0.02)
        yield batch

async def write_rows():
    table = await (await pennon.connect_async(sys.argv[1], sys.argv[2])).open_table("t")
    while True:
        await table.append(pa.RecordBatchReader.from_batches(batch.schema, read_batches()))
        event.set()

threading.Thread(target=lambda: asyncio.run(write_rows()), daemon=True).start()
event.wait()
time.sleep(0.1)
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    statuses = [subprocess.run(command, timeout=30).returncode for _ in range(6)]
finish(not any(statuses), "exit status 0 in each run", statuses)
