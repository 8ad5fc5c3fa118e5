"""An upsert that omits a column lands over a concurrent backfill, because a new leader gives cache
nodes its clock gain.

Trigger: both followers crash, and the two clocks of the third voter jump ahead by 0.5 s, 30 times.
The followers restart, and that voter is elected. The upsert starts, the leader is paused, and pylance
backfills a column under the next leader. --control leaves out the jumps. It depends on timing, so it
makes up to 6 attempts.

Effect: the upsert gets 200 instead of `Conflict`, and the new column is computed from the old value.
"""

import signal
import time
import uuid

import requests
from support.backfills import PendingUpsert, create_table
from support.deployment import poll_until
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL


def measure_lead_s():
    """How far the time in a new transaction id is ahead of the true time."""
    url, headers = f"{cluster.api.urls[0]}/v1/transaction-id", {"x-api-key": cluster.api.api_key}
    response = requests.post(url, json={}, headers=headers, timeout=10)
    if not response.ok:
        return 0
    return (uuid.UUID(response.json()["transaction_id"]).int >> 80) / 1000 - time.time()


with start_fault_cluster() as cluster:
    create_table(cluster)
    offsets_ms = {voter.id: 0 for voter in cluster.voters}
    # The voter with the gain must win, and a session must open before its second sample.
    for _ in range(1 if IS_CONTROL else 6):
        leader = cluster.get_leader()
        followers = [voter for voter in cluster.voters if voter is not leader]
        cluster.kill(*followers)
        for _ in range(30):
            offsets_ms[leader.id] += 0 if IS_CONTROL else 500
            cluster.set_counter_offset(leader, offsets_ms[leader.id])
            time.sleep(0.3)
        cluster.start(*followers)
        if poll_until(lambda: measure_lead_s() > 10, 5):
            break
        cluster.wait_until_ready()
    else:
        leader = cluster.get_leader()
    upsert = PendingUpsert(cluster)
    time.sleep(0.03)
    cluster.send_signal(signal.SIGSTOP, leader)
    time.sleep(3)
    upsert.finish_after_backfill()
