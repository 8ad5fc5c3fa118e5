"""An upsert that omits a column is in flight while pylance backfills that column. It must get `Conflict`,
but lands and leaves the column computed from the old value.

Trigger: while one follower is paused, the leader's two clocks jump ahead by 0.3 s, 60 times. Its wall
clock then steps forward by 2 s. The upsert starts, the leader is paused, and the follower resumes.
--control leaves out the step.

Broken: W5. Cause: a wall clock step above `MAX_STEP_MS` discards the samples of the voters, and without
those of a majority `get_shared_time_ms` returns the leader's whole estimate.
"""

import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, finish, ipc

BODY, may_finish = ipc(pa.table({"id": [1], "price": [500]})), threading.Event()


def generate_chunks():
    yield BODY[:-20]
    may_finish.wait(50)
    yield BODY[-20:]


def measure_lead_s():
    """How far the time in a new transaction id is ahead of the true time."""
    url, headers = f"{cluster.api.urls[0]}/v1/transaction-id", {"x-api-key": cluster.api.api_key}
    response = requests.post(url, json={}, headers=headers, timeout=10)
    return (uuid.UUID(response.json()["transaction_id"]).int >> 80) / 1000 - time.time()


def wait_for_lead(timeout_s):
    deadline = time.time() + timeout_s
    while not (has_lead := measure_lead_s() > 10) and time.time() < deadline:
        time.sleep(0.005)
    return has_lead


with start_fault_cluster() as cluster, ThreadPoolExecutor(1) as executor:
    cluster.api.post("t/create", pa.table({"id": [1], "price": [10]}), primary_key="id")
    leader = cluster.get_leader()
    follower = next(node for node in cluster.voters if node is not leader)
    cluster.send_signal(signal.SIGSTOP, follower)
    for jump_count in range(1, 61):
        cluster.set_counter_offset(leader, 300 * jump_count)
        time.sleep(0.2)
    time.sleep(1)
    # A heartbeat must arrive before the next sample, so the fault may have to be repeated.
    for attempt_count in range(1, 13):
        if not IS_CONTROL:
            cluster.set_clock_offset([leader], 2 * attempt_count)
        if wait_for_lead(0.7):
            break
    upsert = executor.submit(
        requests.post,
        f"{cluster.api.urls[0]}/v1/table/t/merge_insert",
        generate_chunks(),
        params={
            "on": "id",
            "when_matched_update_all": "true",
            "when_not_matched_insert_all": "true",
        },
        headers={"x-api-key": cluster.api.api_key},
        timeout=100,
    )
    time.sleep(0.03)
    cluster.send_signal(signal.SIGSTOP, leader)
    print(f"attempt {attempt_count}: the cache node is {measure_lead_s():.2f} s ahead")
    cluster.send_signal(signal.SIGCONT, follower)
    time.sleep(3)
    cluster.api.open_lance("t").add_columns({"doubled": "price * 2"})
    may_finish.set()
    response, (row,) = upsert.result(), cluster.api.open_lance("t").to_table().to_pylist()
    cluster.send_signal(signal.SIGCONT, leader)
assert response.status_code in [200, 409], response.text
finish(row["doubled"] == 2 * row["price"], "409, and doubled == 2 * price", (response.text, row))
