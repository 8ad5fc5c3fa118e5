# expected-failure: strict
"""A REST insert with a transaction id is still uploading, and its repeat with a read key gets a definite 403.

The first attempt then lands. --control finishes the upload before the repeat.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, create_key, finish, ipc

BODY, may_finish = ipc(pa.table({"id": [1]})), threading.Event()


def generate_chunks():
    yield BODY[:50]
    may_finish.wait(0 if IS_CONTROL else 30)
    yield BODY[50:]


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
    database, read_key = cluster.connect(), create_key(cluster, "tenant", "read")
    table = database.create_table("tenant$t", [{"id": 0}], "id")
    path, query = "/v1/table/tenant$t/insert", {"transaction_id": database.create_transaction_id()}
    first_attempt = executor.submit(cluster.post, path, generate_chunks(), **query)
    time.sleep(2)
    status = cluster.post(path, BODY, key=read_key, **query).status_code
    may_finish.set()
    first_attempt.result()
    has_landed = table.get([1]).num_rows == 1
finish(status == 504 or not has_landed, "504, or no commit", f"{status}, has_landed={has_landed}")
