"""Regression of 8381198. A program whose event loop runs on a daemon thread never exits.

Trigger: background tasks on that loop keep calling `to_lance()`, or appending readers or slices of a table
over 16 MiB, and the main thread returns. With 16d2364 the process exits at once. Now it keeps running,
and committing, until it is killed.

Broken promise: asyncio "gives the same API" (clients.md); a program that worked with the release hangs.

Cause: `ThreadPool` (python/pennon/_threads.py) starts non-daemon threads and takes jobs from daemon threads
after the main thread has returned. `threading._shutdown` waits for a thread that is never idle for 0.1 s,
or for the next one.

With --control the tasks stop before the main thread returns.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

PROGRAM = """
import asyncio, sys, threading, time, lance, pennon, pyarrow as pa

url, key, operation, is_control = sys.argv[1:]
rows, has_started, is_stopped = pa.table({"id": pa.repeat(1, 3_000_000)}), threading.Event(), False

def generate_batches():
    time.sleep(0.3)
    yield pa.record_batch({"id": [1]})

async def run_task():
    table = await (await pennon.connect_async(url, key)).open_table(operation)
    while not is_stopped:
        if operation == "to_lance":
            await (await table.snapshot()).to_lance()
        elif operation == "reader":
            await table.append(pa.RecordBatchReader.from_batches(rows.schema, generate_batches()))
        else:
            await table.append(rows.slice(0, 10))
        has_started.set()
        await asyncio.sleep(0.02)

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
for _ in range(3):
    asyncio.run_coroutine_threadsafe(run_task(), loop)
    time.sleep(0.1)
assert has_started.wait(30)
is_stopped = is_control == "True"
time.sleep(2)
print("the main thread returns", flush=True)
"""


def run_program(operation):
    table = cluster.connect().create_table(operation, [{"id": 0}])
    arguments = [cluster.url, cluster.key, operation, str(IS_CONTROL)]
    process = subprocess.Popen([sys.executable, "-c", PROGRAM, *arguments], stdout=subprocess.PIPE)
    assert process.stdout.readline()
    version = table.describe().version
    try:
        return process.wait(20)
    except subprocess.TimeoutExpired:
        process.kill()
        return f"running after 20 s and {table.describe().version - version} more versions"


OPERATIONS = ["to_lance", "reader", "slice"]
with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor() as executor:
    outcomes = dict(zip(OPERATIONS, executor.map(run_program, OPERATIONS), strict=True))
finish(set(outcomes.values()) == {0}, "exit status 0", outcomes)
