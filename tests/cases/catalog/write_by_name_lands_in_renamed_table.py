"""During the upload of an insert into `t`, an operator renames `t` to `old`, reads the latest rows
of `old`, and creates a new `t` from them. The insert then gets 200 and lands in `old`. No serial
order gives that: before the rename the copy has the row, and after it the row is in the new `t` or
the insert is refused. The reply has no table id, so the writer cannot tell. The window lasts for
the whole upload. With --control the upload ends before the rename.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish, ipc
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
    database = cluster.connect()
    database.create_table("t", [{"id": 1}], primary_key="id")
    body, may_finish_upload = ipc(pa.table({"id": [2]})), threading.Event()

    def generate_chunks():
        yield body[:-20]
        may_finish_upload.wait(30)
        yield body[-20:]

    insert = executor.submit(cluster.post, "/v1/table/t/insert", generate_chunks())
    time.sleep(1)
    if IS_CONTROL:
        may_finish_upload.set()
        insert.result()
    call_route(cluster, "rename", {"new_table_name": "old"})
    database.create_table("t", open_dataset(cluster, "old").to_table())
    may_finish_upload.set()
    status = insert.result().status_code
    ids = {
        name: sorted(open_dataset(cluster, name).to_table()["id"].to_pylist())
        for name in ("t", "old")
    }
finish(
    ids["t"] == ([1, 2] if status == 200 else [1]),
    "the insert is refused, or `t` has the ids [1, 2]",
    f"the insert got {status}, and the tables have the ids {ids}",
)
