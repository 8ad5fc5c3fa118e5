# expected-failure: race
# load: timed
"""The upload of a REST insert slows to a byte a second, so the client repeats it with the same
transaction id. A row is deleted and purged, and the purge gives up its wait for the first attempt.
That attempt has checked its outcome only at its start, so it writes the erased row when it goes on.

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
BODY, SLOWDOWN_OFFSET = ipc(ROWS, rows_per_batch=500), 50_000_000
is_resumed, has_slowed = threading.Event(), threading.Event()


def iter_slow_body():
    offset = SLOWDOWN_OFFSET
    yield BODY[:offset]
    has_slowed.set()
    while not is_resumed.wait(1) and offset < SLOWDOWN_OFFSET + 150:
        yield BODY[offset : offset + 1]
        offset += 1
    yield BODY[offset:]


def post_insert(body):
    return requests.post(
        f"{deployment.caches[0].url}/v1/table/t/insert",
        body,
        params={"transaction_id": transaction_id},
        headers={"x-api-key": deployment.key},
        timeout=120,
    )


with (
    SearchableDeployment(voter_count=1, cache_count=1) as deployment,
    ThreadPoolExecutor(1) as executor,
):
    table = deployment.connect().create_table("t", ROWS[:0], primary_key="id")
    transaction_id = deployment.post("transaction-id").json()["transaction_id"]
    first_attempt = executor.submit(post_insert, iter_slow_body())
    has_slowed.wait(30)
    time.sleep(1)
    response = post_insert(BODY)
    if IS_CONTROL or not response.ok:
        is_resumed.set()
        first_attempt.result()
    assert response.ok, response.text
    table.delete(keys=[ROW_COUNT - 1])
    started_at = time.time()
    table.purge()
    print(f"purge: {time.time() - started_at:.1f} s; {find_objects(deployment.store, SECRET)}")
    is_resumed.set()
    print("first attempt:", first_attempt.result().status_code)
    copies = find_objects(deployment.store, SECRET)
    assert table.describe().row_count == ROW_COUNT - 1
finish(not copies, "no object gets the row after a purge has returned", copies)
