"""A REST upsert by name stalls in its upload. Its table is renamed, another takes the name, and a repeat
with the same transaction id lands there. The first attempt gets that version, but with row counts
from the commit that has the same version in the renamed table.

--control leaves out the rename and the second table.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish, ipc

OPTIONS = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
body, has_repeat_landed = ipc(pa.table({"id": [0, 100]})), threading.Event()


def generate_stalled_body():
    yield body[:-16]
    has_repeat_landed.wait(30)
    yield body[-16:]


def send_upsert(data):
    return call_route(cluster, "merge_insert", data, transaction_id=transaction_id, **OPTIONS)


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
    database, rows = cluster.connect(), pa.table({"id": range(10)})
    database.create_table("t", rows, "id").upsert(rows)
    transaction_id = cluster.post("/v1/transaction-id", {}).json()["transaction_id"]
    first_attempt = executor.submit(send_upsert, generate_stalled_body())
    time.sleep(1)
    if not IS_CONTROL:
        call_route(cluster, "rename", {"new_table_name": "old"})
        database.create_table("t", rows, "id")
    repeat_reply = send_upsert(body)
    has_repeat_landed.set()
    first_reply = first_attempt.result()
assert (repeat_reply["num_updated_rows"], repeat_reply["num_inserted_rows"]) == (1, 1)
finish(first_reply == repeat_reply, repeat_reply, first_reply)
