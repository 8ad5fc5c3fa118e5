"""Regression of 63aea0d. After one merge of few sources expires, a busy table's compaction never catches up.

Trigger: the cache node is paused for longer than the conflict window while it rewrites one fragment
with many deleted rows. Afterwards the table takes about 150 small commits a second.

Broken promises: W17, and "one that has fallen behind catches up" (docs/writes.md).

Cause: `finish_merge` (jobs/compaction/mod.rs) sets `max_source_count` to 2 after any `Expired`, and only
a round with no plan and no running merge resets it. Two small fragments are now a plan, so a busy table
has no such round, and 8 merges in 200 ms remove at most 40 fragments a second.

For speed, `transaction_lifetime_s` is 20; `--default-window` keeps 120. With `--control` the pause is 3 s.
"""

import itertools
import os
import signal
import sys
import threading
import time

import pyarrow as pa
import requests
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

WINDOW_S = 120 if "--default-window" in sys.argv else 20
ROW_COUNT, WRITER_COUNT, MAX_FRAGMENT_COUNT = 60_000, 16, 1000
keys, stop_event = itertools.count(ROW_COUNT), threading.Event()


def build_rows(keys):
    return pa.table({"id": keys, "payload": [os.urandom(1000) for _ in keys]})


def append_rows():
    while not stop_event.is_set():
        attempt(lambda: table.append(build_rows([next(keys)])))


def is_merging():
    text = requests.get(f"http://{node.config['metrics_address']}/metrics", timeout=10).text
    return any(f"\npennon_compactions_in_flight {count}" in text for count in range(1, 9))


cache = {"log_filter": "warn,pennon_server::runtime::failures=debug"}
with Deployment(1, 1, catalog={"transaction_lifetime_s": WINDOW_S}, cache=cache) as cluster:
    os.environ["AWS_ENDPOINT_URL"], node = cluster.store["endpoint"], cluster.caches[0]
    table = cluster.connect().create_table("t", build_rows(range(ROW_COUNT)), "id")
    table.delete([key for key in range(ROW_COUNT) if key % 4])
    assert poll_until(is_merging)
    table.delete([0])
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(3 if IS_CONTROL else WINDOW_S + 15)
    writers = [threading.Thread(target=append_rows) for _ in range(WRITER_COUNT)]
    node.process.send_signal(signal.SIGCONT)
    for writer in writers:
        writer.start()
    for elapsed_s in range(10, 70, 10):
        time.sleep(10)
        description = table.describe()
        print(
            f"{elapsed_s} s: {description.row_count} rows, {description.fragment_count} fragments"
        )
    stop_event.set()
    for writer in writers:
        writer.join()
    print("expired merges:", cluster.read_log(node).count("the compaction read"))
fragment_count = description.fragment_count
finish(fragment_count < MAX_FRAGMENT_COUNT, "compaction keeps up", f"{fragment_count} fragments")
