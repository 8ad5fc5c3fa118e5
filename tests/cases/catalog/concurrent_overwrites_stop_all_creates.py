"""Concurrent overwrites of different tables make every create and overwrite in the cluster time out.

Trigger: 300 jobs each overwrite their own table in a loop, and the voters' fsync takes 20 ms. `--control` sends
creates of new names instead.

Broken: B6 and B9. After about 100 successes, each overwrite and each create gets `OutcomeUnknown` after 5 s, also
after the load has ended. Before 11ffe2c all of them succeed.

Cause: `log_command` (`leader.rs`) holds the cluster-wide `inheritance_lock` exclusively for a log round trip. Once
the queue exceeds an attempt's timeout, cache nodes resend `PublishTable`. Each attempt is detached, stays queued
and takes the lock for another round trip, so the queue grows faster than it drains.
"""

import http.client
import json
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, finish, ipc

JOB_COUNT = int(os.environ.get("JOB_COUNT", 300))
SYNC_LATENCY_MS = int(os.environ.get("SYNC_LATENCY_MS", 20))
DURATION_S = float(os.environ.get("DURATION_S", 15))
BODY = ipc(pa.table({"id": [1]}))

with start_fault_cluster(cache={"memory_bytes": 1 << 30}) as cluster:
    api, barrier = cluster.api, threading.Barrier(JOB_COUNT)
    cluster.set_sync_latency(cluster.voters, SYNC_LATENCY_MS)

    def create_table(name, mode="create", node_index=0):
        address = api.urls[node_index].removeprefix("http://")
        connection = http.client.HTTPConnection(address, timeout=100)
        path = f"/v1/table/{name}/create?mode={mode}"
        connection.request("POST", path, BODY, {"x-api-key": api.api_key})
        return json.load(connection.getresponse()).get("kind", "ok")

    def run_job(index):
        barrier.wait()
        outcomes, deadline = [], time.time() + DURATION_S
        while not outcomes or time.time() < deadline:
            name = f"t{index}_{len(outcomes) if IS_CONTROL else 0}"
            outcomes.append(create_table(name, "create" if IS_CONTROL else "overwrite", index % 3))
        return Counter(outcomes)

    assert create_table("first") == "ok"
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        counts = sum(pool.map(run_job, range(JOB_COUNT)), Counter())
    end_time = time.time()
    any(create_table(f"last{index}") == "ok" for index in range(20))
    delay_s = time.time() - end_time
finish(set(counts) == {"ok"}, "all succeed", f"{counts}; creates wait for another {delay_s:.1f} s")
