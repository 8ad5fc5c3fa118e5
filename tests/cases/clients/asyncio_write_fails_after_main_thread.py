"""An asyncio write of a reader, or of a slice of a large table, fails once the main thread has returned.

Both were copied on an executor, which then refuses work. --control joins the event loop's thread.
"""

import subprocess
import sys

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

PROGRAM = """
import asyncio, sys, threading, pennon, pyarrow as pa

async def write_rows():
    db = await pennon.connect_async(sys.argv[1], sys.argv[2])
    table = await db.open_table("t")
    await asyncio.sleep(1)
    for rows in [pa.table({"id": [1]}).to_reader(), large_table.slice(2, 1)]:
        try:
            await table.append(rows)
        except Exception as error:
            print(repr(error))

large_table = pa.table({"id": range(3_000_000)})
thread = threading.Thread(target=asyncio.run, args=[write_rows()])
thread.start()
if sys.argv[3] == "True":
    thread.join()
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], "id")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, str(IS_CONTROL)]
    subprocess.run(command, check=True, timeout=120)
    keys = table.get([0, 1, 2])["id"].to_pylist()
    finish(keys == [0, 1, 2], "keys [0, 1, 2]", f"keys {keys}")
