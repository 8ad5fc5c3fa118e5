"""Regression of 8381198. A cancelled asyncio write of a newly added column is not sent while its loop is stopped.

Trigger: a synchronous program calls `loop.run_until_complete(asyncio.wait_for(table.upsert(...)))` with a
transaction id and dicts that have a plain column that another client has added. The node stalls for a second,
so the timeout expires. The write never commits if the loop is closed. If the loop runs again, it is sent
then, and overwrites what was acknowledged in the meantime.

Broken promise: "Cancelling a write does not cancel its commit" (clients.md).

Cause: `defer_write` (python/pennon/_asyncio.py) sends the write from a callback of the loop.

With --control the table is opened after the column was added.
"""

import asyncio
import contextlib
import os
import signal

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import open_dataset

import pennon

with Cluster(*SMALL_CLUSTER) as cluster, asyncio.Runner() as runner:
    db = runner.run(pennon.connect_async(cluster.url, cluster.key))
    table = runner.run(db.create_table("t", [{"id": 0}], "id"))
    open_dataset(cluster, "t").add_columns(pa.field("label", pa.string()))
    if IS_CONTROL:
        db = runner.run(pennon.connect_async(cluster.url, cluster.key))
        table = runner.run(db.open_table("t"))
    write = table.upsert([{"id": 1, "label": "old"}], transaction_id=db.create_transaction_id())
    os.kill(cluster.caches[0]["pid"], signal.SIGSTOP)
    with contextlib.suppress(TimeoutError):
        runner.run(asyncio.wait_for(write, 1))
    os.kill(cluster.caches[0]["pid"], signal.SIGCONT)
    other_table = cluster.connect().open_table("t")
    has_landed = wait_until(lambda: other_table.get([1]).num_rows == 1, 15)
    other_table.upsert([{"id": 1, "label": "new"}])
    runner.run(asyncio.sleep(2))
    label = other_table.get([1])["label"][0].as_py()
finish(
    has_landed and label == "new", "a commit within 15 s, then 'new'", f"{has_landed=}, {label=}"
)
