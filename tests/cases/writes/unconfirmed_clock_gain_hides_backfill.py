"""An upsert that omits a column is in flight while pylance backfills that column. It must get `Conflict`,
but lands and leaves the column computed from the old value.

Trigger: while one follower is paused, the leader's two clocks jump ahead by 0.3 s, 60 times. The
upsert starts, the leader is paused, and the follower resumes. --control leaves out the jumps.

Broken: W5. Cause: cache nodes date writes by the leader's estimate, but the log has only confirmed
time. So the next leader dates the backfill before the upsert.
"""

import signal
import threading
import time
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


with start_fault_cluster() as cluster, ThreadPoolExecutor(1) as executor:
    cluster.api.post("t/create", pa.table({"id": [1], "price": [10]}), primary_key="id")
    leader = cluster.get_leader()
    follower = next(node for node in cluster.voters if node is not leader)
    cluster.send_signal(signal.SIGSTOP, follower)
    for jump_count in range(1, 61):
        cluster.set_counter_offset(leader, 0 if IS_CONTROL else 300 * jump_count)
        time.sleep(0.2)
    time.sleep(1)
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
    time.sleep(0.5)
    cluster.send_signal(signal.SIGSTOP, leader)
    cluster.send_signal(signal.SIGCONT, follower)
    time.sleep(3)
    cluster.api.open_lance("t").add_columns({"doubled": "price * 2"})
    may_finish.set()
    response, (row,) = upsert.result(), cluster.api.open_lance("t").to_table().to_pylist()
    cluster.send_signal(signal.SIGCONT, leader)
assert response.status_code in [200, 409], response.text
finish(row["doubled"] == 2 * row["price"], "409, and doubled == 2 * price", (response.text, row))
