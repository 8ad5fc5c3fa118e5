# expected-failure: race
"""The upload of a REST create stalls after its first segments, so the client repeats it with the same
transaction id. A row is deleted and purged. The first attempt then goes on, and writes the erased row
into the table's directory: the purge has not waited for it, and it never checks its outcome again.

With --control the first attempt ends before the delete.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import requests
from support.harness import IS_CONTROL, finish, ipc
from support.purges import SearchableDeployment, create_secret, find_objects

SECRET, ROW_COUNT = create_secret(), 20_000
VECTORS = pa.FixedSizeListArray.from_arrays(
    np.random.default_rng(0).random(ROW_COUNT * 768, np.float32), 768
)
ROWS = pa.table(
    {"id": range(ROW_COUNT), "text": [""] * (ROW_COUNT - 1) + [SECRET], "vector": VECTORS}
)
BODY, STALL_OFFSET = ipc(ROWS, rows_per_batch=500), 50_000_000
is_resumed, has_stalled = threading.Event(), threading.Event()


def iter_stalling_body():
    yield BODY[:STALL_OFFSET]
    has_stalled.set()
    is_resumed.wait(120)
    yield BODY[STALL_OFFSET:]


def post_create(body):
    return requests.post(
        f"{deployment.caches[0].url}/v1/table/t/create",
        body,
        params={"primary_key": "id", "transaction_id": transaction_id},
        headers={"x-api-key": deployment.key},
        timeout=120,
    )


with (
    SearchableDeployment(voter_count=1, cache_count=1) as deployment,
    ThreadPoolExecutor(1) as executor,
):
    transaction_id = deployment.post("transaction-id").json()["transaction_id"]
    first_attempt = executor.submit(post_create, iter_stalling_body())
    has_stalled.wait(30)
    time.sleep(1)
    response = post_create(BODY)
    if IS_CONTROL or not response.ok:
        is_resumed.set()
        first_attempt.result()
    assert response.ok, response.text
    table = deployment.connect().open_table("t")
    table.delete(keys=[ROW_COUNT - 1])
    started_at = time.time()
    table.purge()
    print(f"purge: {time.time() - started_at:.1f} s; {find_objects(deployment.store, SECRET)}")
    is_resumed.set()
    print("first attempt:", first_attempt.result().status_code)
    copies = find_objects(deployment.store, SECRET)
    assert table.describe().row_count == ROW_COUNT - 1
finish(not copies, "no object gets the row after a purge has returned", copies)
