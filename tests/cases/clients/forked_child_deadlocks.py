# load: heavy
"""A process with open connections forks. Some children then block forever in connections of their
own, with no timeout, in a lock of `parking_lot`, whose process-wide table of waiting threads they
inherit. It shows in about a third of the runs. In the control, the parent has no connection.
"""

import asyncio
import contextlib
import gc
import os
import random
import signal
import threading
import time

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, call_route, finish

import pennon

DURATION_S, CHILD_TIMEOUT_S, THREAD_PAIR_COUNT, ROW_COUNT = 45, 20, 3, 1000
KEY_METADATA = {"lance-schema:unenforced-primary-key": "true"}


async def open_async_table():
    return await (await pennon.connect_async(cluster.url, api_key=cluster.key)).open_table("t")


def build_rows(keys):
    values = [(b"%08d" % key) * (40_000 if key % 50 == 0 else key % 40) for key in keys]
    vectors = pa.array([[key] for key in keys], pa.list_(pa.float32(), 1))
    return pa.table({"id": keys, "data": values, "vector": vectors})


def send_request(table):
    """A large reply is decoded on another thread."""
    keys, fraction = (
        random.sample(range(ROW_COUNT), random.choice([1, 5, 20, 400])),
        random.random(),
    )
    if fraction < 0.1:
        return table.search(keys[:1], 1)
    return table.upsert(build_rows(keys[:1])) if fraction < 0.13 else table.get(keys)


async def send_async_requests():
    for _ in range(random.randrange(1, 15)):
        with contextlib.suppress(TimeoutError):
            timeout_s = random.choice([0.0001, 0.001, 30, 30])
            await asyncio.wait_for(send_request(async_table), timeout_s)


async def run_tasks():
    await asyncio.gather(*(send_async_requests() for _ in range(random.choice([1, 8]))))


def run_event_loops():
    while not is_stopped.is_set():
        asyncio.run(run_tasks())


def send_requests():
    while not is_stopped.is_set():
        send_request(table)


def run_child():
    """Returns the exit status of a child that opens both kinds of connection."""
    if process_id := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    exit_status = 1
    try:
        signal.alarm(CHILD_TIMEOUT_S)
        gc.collect()
        cluster.connect(read_timeout_s=5).open_table("t").get([50, 100, 150])
        asyncio.run(open_async_table())
        exit_status = 0
    finally:
        os._exit(exit_status)


with Cluster("--catalog-nodes", 1, "--cache-nodes", 2, *FAST_STORE) as cluster:
    rows = build_rows(range(ROW_COUNT))
    if IS_CONTROL:
        key_field = pa.field("id", pa.int64(), False, KEY_METADATA)
        call_route(cluster, "create", rows.cast(rows.schema.set(0, key_field)))
    else:
        table = cluster.connect().create_table("t", rows, primary_key="id")
        # No import may be in progress during a fork.
        table.upsert(build_rows([0])), table.search([0])
        async_table = asyncio.run(open_async_table())
    is_stopped = threading.Event()
    targets = [send_requests, run_event_loops] * THREAD_PAIR_COUNT
    threads = [] if IS_CONTROL else [threading.Thread(target=target) for target in targets]
    for thread in threads:
        thread.start()
    time.sleep(1)
    deadline, fork_count, exit_status = time.time() + DURATION_S, 0, 0
    while exit_status == 0 and time.time() < deadline:
        if not IS_CONTROL:
            send_request(table)
            table.get([0, 50, 100, 3])
        exit_status, fork_count = run_child(), fork_count + 1
    is_stopped.set()
    for thread in threads:
        thread.join()
assert exit_status in (0, -signal.SIGALRM), exit_status
finish(exit_status == 0, "every child exits", f"status {exit_status} of child {fork_count}")
