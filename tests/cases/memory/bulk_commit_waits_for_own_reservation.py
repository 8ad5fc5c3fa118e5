# load: heavy
"""An idle node with the default memory_bytes has four tables of 1,000,000 rows of two integers. `table.commit`
commits a prepared update of each, one after the other. The fourth waits for memory until write_timeout and
raises OutcomeUnknownError, although no other request holds any. Meanwhile some 20 MB fetches of another table
wait 7 to 8 s behind it. No fault is injected, and nothing is lost.
With --control only the last table's update is committed.
"""

import threading

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

KEYS = np.arange(1_000_000)


def prepare_update(name):
    table = database.create_table(name, pa.table({"id": KEYS, "value": KEYS}), "id")
    dataset, keys = open_dataset(cluster, name), np.random.default_rng(0).permutation(KEYS)
    rows = pa.table({"id": keys, "value": -keys}, dataset.schema)
    return table, dataset.merge_insert("id").when_matched_update_all().execute_uncommitted(rows)[0]


def fetch_other_table():
    while not stop_event.wait(3):
        result, duration_s = attempt(lambda: other_table.take(list(range(5000))).num_rows)
        fetches.append((round(duration_s, 1), format_result(result)))


with Cluster(*SMALL_CLUSTER) as cluster:
    database, fetches, stop_event = cluster.connect(), [], threading.Event()
    blobs = [np.random.bytes(4000) for _ in range(5000)]
    other_table = cluster.connect().create_table("other", pa.table({"blob": blobs}))
    updates = [prepare_update(f"t{index}") for index in range(4)]
    for table, transaction in [] if IS_CONTROL else updates[:-1]:
        print(attempt(lambda: table.commit(transaction)), flush=True)
    (reader := threading.Thread(target=fetch_other_table)).start()
    table, transaction = updates[-1]
    result, duration_s = attempt(lambda: table.commit(transaction))
    stop_event.set()
    reader.join()
finish(
    result == 2,
    "version 2",
    f"{format_result(result)} after {duration_s:.0f} s; fetches: {fetches}",
)
