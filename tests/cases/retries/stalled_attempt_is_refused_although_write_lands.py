"""A REST insert by name stalls in its upload. The table is overwritten, and a repeat with the same
transaction id lands in the new table. The first attempt then gets InvalidInput, "already used on another
table ... send it with a new transaction id". A client that does so writes its rows twice.

--control leaves out the overwrite.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, ipc

body, may_continue = ipc(pa.table({"id": [1]})), threading.Event()


def generate_stalled_body():
    yield body[:-16]
    may_continue.wait(30)
    yield body[-16:]


def overwrite_table():
    cluster.post("/v1/table/t/create", pa.table({"id": [0]}), mode="overwrite").raise_for_status()


def send_insert(data):
    reply = cluster.post("/v1/table/t/insert", data, transaction_id=transaction_id).json()
    return reply.get("version") or reply["message"]


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
    overwrite_table()
    transaction_id = cluster.post("/v1/transaction-id", {}).json()["transaction_id"]
    first_attempt = executor.submit(send_insert, generate_stalled_body())
    time.sleep(1)
    if not IS_CONTROL:
        overwrite_table()
    repeat_outcome = send_insert(body)
    may_continue.set()
    first_outcome = first_attempt.result()
finish(first_outcome == repeat_outcome, f"the repeat's outcome, {repeat_outcome}", first_outcome)
