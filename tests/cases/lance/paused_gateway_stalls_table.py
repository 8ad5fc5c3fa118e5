"""A cache node is paused while 40 of its pylance writers wait for the commit lock. The table's
primary, which is healthy, grants the lock to each in turn for 2 s, so other Lance writers wait over
a minute and each native commit 2 s. With --control the node is killed, which closes its connection.
"""

import json
import os
import signal
import threading
import time

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options

WRITER_COUNT, MAX_DELAY_S = 40, 20
ROW = pa.table({"id": [1]})


def append_until(dataset, is_done):
    while not is_done.is_set():
        attempt(lambda: dataset.insert(ROW))


with Cluster("--catalog-nodes", 1, "--cache-nodes", 2) as cluster:
    table = cluster.connect().create_table("t", ROW)
    time.sleep(2)
    primary_id = next(
        int(line.split()[1])
        for line in cluster.cli("placement", "t").stdout.splitlines()
        if "primary" in line
    )
    primary_url = next(
        node["url"]
        for node in json.loads(cluster.cli("status", "--json").stdout)["cache_nodes"]
        if node["id"] == primary_id
    )
    other_node = next(node for node in cluster.caches if node["url"] != primary_url)
    healthy_dataset, is_done = (
        lance.dataset(**build_table_options(cluster, url=primary_url)),
        threading.Event(),
    )
    datasets = [
        lance.dataset(**build_table_options(cluster, url=other_node["url"]))
        for _ in range(WRITER_COUNT)
    ]
    writers = [
        threading.Thread(target=append_until, args=(dataset, is_done)) for dataset in datasets
    ]
    [writer.start() for writer in writers]
    time.sleep(5)
    os.kill(other_node["pid"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    try:
        results, native_durations_s = [], []
        healthy_writer = threading.Thread(
            target=lambda: results.append(attempt(lambda: healthy_dataset.insert(ROW)))
        )
        healthy_writer.start()
        while healthy_writer.is_alive():
            native_durations_s.append(attempt(lambda: table.append(ROW))[1])
    finally:
        is_done.set()
        cluster.kill(other_node)
        cluster.start(other_node)
    [writer.join() for writer in writers]
((error, duration_s),) = results
finish(
    error is None and duration_s < MAX_DELAY_S,
    f"an append through the healthy node lands within {MAX_DELAY_S} s",
    f"it took {duration_s:.1f} s, error: {format_result(error)}; meanwhile {len(native_durations_s)} serial native "
    f"appends landed, with a median of {np.median(native_durations_s):.1f} s",
)
