"""Concurrent calls of `set_ttl` time out, and delay every later archive for minutes.

Trigger: 300 tables get a time to live at once, beside a writer of another table. No fault is injected.
Each call waits for an archive of its own, and each repeat after 5 s queues one more. With --control
the calls are made one at a time.

Effect: most calls get `OutcomeUnknown` after 60 s, and `pennon archive` then times out too.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

TABLE_COUNT, stop_event = 300, threading.Event()


def create_table(index):
    return database.create_table(f"t{index}", [{"id": 1, "at": time.time()}])


def append_rows():
    while not stop_event.is_set():
        attempt(lambda: busy_table.append([{"id": 1}]))


def set_ttl(table):
    error, _ = attempt(lambda: table.set_ttl("at", 86_400))
    return "ok" if error is None else str(error)


with Deployment(1, 1) as cluster:
    database = cluster.connect()
    with ThreadPoolExecutor(32) as executor:
        tables = list(executor.map(create_table, range(TABLE_COUNT)))
    busy_table = database.create_table("busy", [{"id": 1}])
    for _ in range(4):
        threading.Thread(target=append_rows, daemon=True).start()
    with ThreadPoolExecutor(1 if IS_CONTROL else TABLE_COUNT) as executor:
        outcomes = Counter(executor.map(set_ttl, tables))
    status, output = cluster.run_command("archive")
    stop_event.set()
finish(
    outcomes == {"ok": TABLE_COUNT} and status == 0,
    f"{TABLE_COUNT} successes, and an archive",
    (outcomes, status, output),
)
