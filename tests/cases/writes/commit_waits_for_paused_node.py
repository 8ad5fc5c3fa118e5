"""The table's primary is paused for 30 s while four threads call table.commit, with
write_timeout_s=5. The calls wait for the whole pause.
"""

import os
import signal
import threading
import time

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish

PAUSE_S, THREAD_COUNT = 30, 4

with Cluster() as cluster:
    table = cluster.connect(write_timeout_s=5).create_table(
        "memories", [{"id": -1}], primary_key="id"
    )
    dataset, durations = table.snapshot().to_lance(), []
    primary = next(node for node in cluster.caches if node["url"] == table.describe().url)
    barrier = threading.Barrier(THREAD_COUNT)

    def commit_rows(first_key):
        batches = [
            pa.table({"id": [key]}, schema=dataset.schema)
            for key in range(first_key, first_key + 10)
        ]
        transactions = [
            lance.fragment.write_fragments(rows, dataset, return_transaction=True)
            for rows in batches
        ]
        barrier.wait()
        for rows, transaction in zip(batches, transactions, strict=False):
            durations.append(
                attempt(lambda: table.append(rows) if IS_CONTROL else table.commit(transaction))[1]
            )

    threads = [
        threading.Thread(target=commit_rows, args=(100 * index,)) for index in range(THREAD_COUNT)
    ]
    for thread in threads:
        thread.start()
    while len(durations) < 6:
        time.sleep(0.001)
    os.kill(primary["pid"], signal.SIGSTOP)
    deadline = time.time() + PAUSE_S
    for thread in threads:
        thread.join(max(0, deadline - time.time()))
    os.kill(primary["pid"], signal.SIGCONT)
    for thread in threads:
        thread.join()
    finish(
        max(durations) < 15,
        "each call ends within about write_timeout_s",
        f"the longest took {max(durations):.1f} s",
    )
