"""An exit handler flushes a valid write through a daemon thread's loop. Its retry after a timeout gets InvalidInput.

Trigger: the write has a transaction id and a map column that was added after the table was opened. The node pauses
for 2 s, `asyncio.wait_for` cancels the first attempt after 1 s, and the handler repeats it with the same id.

Broken promise: "Cancelling a write does not cancel its commit" (clients.md). The write lands before 1279876.

Cause: during an exit, `defer_write` (python/pennon/_asyncio.py) returns false on a daemon thread. The dicts are sent
as structs, by the cached schema, and the node's refusal becomes the outcome of the id.
With --control the main thread calls the handler before it returns.
"""

import os
import signal
import subprocess
import sys
import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

PROGRAM = """
import asyncio, atexit, sys, threading, pandas, pennon

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()

def run_coroutine(coroutine):
    return asyncio.run_coroutine_threadsafe(coroutine, loop).result()

async def write_rows():
    rows, transaction_id = [{"id": 1, "counts": {"a": 1}}], db.create_transaction_id()
    try:
        await asyncio.wait_for(table.upsert(rows, transaction_id=transaction_id), 1)
    except asyncio.TimeoutError:
        print(flush=True)
    await asyncio.sleep(2)
    try:
        print(await table.upsert(rows, transaction_id=transaction_id), flush=True)
    except pennon.PennonError as error:
        print(error.kind, error, flush=True)

db = run_coroutine(pennon.connect_async(sys.argv[1], sys.argv[2]))
table = run_coroutine(db.open_table("t"))
run_coroutine(table.upsert([{"id": 0}]))
print(flush=True)
input()
if sys.argv[3] == "True":
    run_coroutine(write_rows())
else:
    atexit.register(lambda: run_coroutine(write_rows()))
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    table = cluster.connect().create_table("t", [{"id": 0}], "id")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(process)
    assert process.stdout.readline()
    open_dataset(cluster).add_columns(pa.field("counts", pa.map_(pa.string(), pa.int64())))
    os.kill(cluster.caches[0]["pid"], signal.SIGSTOP)
    try:
        print(file=process.stdin, flush=True)
        assert process.stdout.readline()
        time.sleep(1)
    finally:
        os.kill(cluster.caches[0]["pid"], signal.SIGCONT)
    outcome = process.stdout.readline().strip()
    process.wait(30)
    row_count = table.get([1]).num_rows
finish(row_count == 1, "1 row", f"{row_count} rows, and the retry got {outcome}")
