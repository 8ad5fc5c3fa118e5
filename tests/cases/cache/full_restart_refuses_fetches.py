"""Every cache node restarts at once with a warm disk, under load. The fetches that waited during the outage
arrive together, before the indexes are built. They may be late, but none may be refused.
With --control no node restarts.
"""

import json
import os
import signal
import subprocess
import time

import numpy as np
import psutil
import pyarrow as pa
from support.harness import BINARY, IS_CONTROL, Cluster, finish

ROW_COUNT, TABLE_NAMES = 20_000, [f"t{index}" for index in range(6)]


def start_load(table_name):
    command = [BINARY, "bench", "table-load", "--url", cluster.url, "--table", table_name]
    command += ["--row-count", str(ROW_COUNT), "--rate", "500", "--threads", "1"]
    environment = os.environ | {"PENNON_API_KEY": cluster.key}
    pipe = subprocess.PIPE
    return subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, text=True)


def read_report(load):
    print(file=load.stdin, flush=True)
    return json.loads(load.stdout.readline())


with Cluster("--memory-bytes", "256MiB", "--disk-bytes", "512MiB") as cluster:
    values = np.random.default_rng(1).random(ROW_COUNT * 256, dtype="f4")
    vectors = pa.FixedSizeListArray.from_arrays(values, 256)
    for name in TABLE_NAMES:
        rows = pa.table({"id": np.arange(ROW_COUNT), "vector": vectors})
        cluster.connect().create_table(name, rows, primary_key="id")
    loads = [start_load(name) for name in TABLE_NAMES]
    cluster.children += loads
    for load in loads:
        while not read_report(load)["latency"]["count"]:
            time.sleep(0.2)
    time.sleep(2)
    if not IS_CONTROL:
        processes = [psutil.Process(node["pid"]) for node in cluster.caches]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        psutil.wait_procs(processes, timeout=20)
        time.sleep(2)
        for node in cluster.caches:
            cluster.start(node, wait=False)
    time.sleep(12)
    reports = [read_report(load) for load in loads]
errors = {report["last_error"] for report in reports} - {None}
is_answered = all(report["latency"]["count"] > 1000 for report in reports)
finish(is_answered and not errors, "every fetch is answered", f"errors: {errors}")
