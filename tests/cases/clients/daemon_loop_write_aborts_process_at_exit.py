"""A program whose event loop runs on a daemon thread dies of SIGABRT at a normal exit.

An asyncio write of a reader times out, and the main thread returns while the reader is still producing
a batch. --control waits for that batch before the exit.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

PROGRAM = """
import asyncio, contextlib, sys, threading, time, pennon, pyarrow as pa

batch = pa.record_batch({"id": [1]})

def generate_batches():
    for _ in range(2):
        for _ in range(1500):
            time.sleep(0.001)
        yield batch

async def write_rows():
    db = await pennon.connect_async(sys.argv[1], sys.argv[2])
    table = await db.open_table("t")
    reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(table.append(reader), 0.3)

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
asyncio.run_coroutine_threadsafe(write_rows(), loop).result()
if sys.argv[3] == "True":
    time.sleep(4)
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    results = [
        subprocess.run(command, capture_output=True, text=True, timeout=60) for _ in range(3)
    ]
outcomes = [(result.returncode, result.stderr[:30]) for result in results]
finish(all(result.returncode == 0 for result in results), "exit status 0", outcomes)
