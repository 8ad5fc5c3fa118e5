"""Threads of the Python client call `table.commit` with prepared appends while the cache nodes
restart one at a time, each after `/ready` of the last. No request of a native client may fail in
such a restart, but some of these calls do. With --control the threads call `table.append`.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(latency_ms=(5, 10)) as cluster, ThreadPoolExecutor(16) as pool:
    table = cluster.connect().create_table("t", pa.table({"id": [-1]}))
    dataset = table.snapshot().to_lance()

    def prepare_append(index):
        return lance.fragment.write_fragments(
            pa.table({"id": [index]}), dataset, return_transaction=True
        )

    transactions = list(pool.map(prepare_append, range(1500)))
    write = (lambda _: table.append([{"id": 0}])) if IS_CONTROL else table.commit
    futures = [pool.submit(write, transaction) for transaction in transactions]
    restart_count = 0
    while not futures[-1].done():
        node = cluster.caches[restart_count % 3]
        cluster.stop(node, signal_number=signal.SIGTERM)
        cluster.start(node)
        cluster.require_ready(node)
        restart_count += 1
        time.sleep(0.5)
    errors = [future.exception() for future in futures if future.exception()]
    finish(
        not errors,
        "no failed write",
        f"{len(errors)} of {len(futures)} failed in {restart_count} restarts: {list({type(error): error for error in errors}.values())!r}",
    )
