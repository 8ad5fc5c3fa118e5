# load: heavy
"""Eight threads delete single rows, by row id or by a filter. An update of 100,000 rows and a filtered
delete, both without a base version, cover many of those rows. They lose all their attempts, because
the small deletes pass their locks on the keys. With --control the threads delete by key.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

ROW_COUNT, THREAD_COUNT = 200_000, 8
KEYS = np.arange(ROW_COUNT)
# A row's id equals its key.
DELETES = {
    "row id": lambda table, key: table.delete(row_ids=[key]),
    "filter": lambda table, key: table.delete(where=f"id = {key}"),
}


def list_failures(cluster, name, delete_row):
    rows = pa.table({"id": KEYS, "user": KEYS % 2, "count": KEYS})
    table, is_stopped = cluster.connect().create_table(name, rows, "id"), threading.Event()

    def delete_rows():
        handle = cluster.connect().open_table(name)
        while not is_stopped.is_set():
            key = random.randrange(ROW_COUNT)
            handle.delete([key]) if IS_CONTROL else delete_row(handle, key)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [executor.submit(delete_rows) for _ in range(THREAD_COUNT)]
        time.sleep(1)
        results = [
            attempt(lambda: table.update(pa.table({"id": KEYS[1::2], "count": KEYS[::2]})))[0],
            attempt(lambda: table.delete(where="user = 1"))[0],
        ]
        is_stopped.set()
    errors = [*results, *(future.exception() for future in futures)]
    return [error for error in errors if isinstance(error, Exception)]


with Cluster("--catalog-nodes", 1, "--cache-nodes", 2, "--memory-bytes", "512MiB") as cluster:
    failures = {
        kind: list_failures(cluster, f"t{index}", delete_row)
        for index, (kind, delete_row) in enumerate(DELETES.items())
    }
finish(not any(failures.values()), "every write lands", failures)
