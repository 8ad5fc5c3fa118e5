# load: heavy
"""A cache node that was paused during an ingest exceeds `memory_bytes` when it resumes.

Trigger: a replica of 256 MiB is paused while appends of 3,000 SHA-256 keys, 330 MB of keys in all,
commit through the other nodes. The control has no pause.

The feed sends the node all the keys that it has missed, faster than it indexes them.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, PeakRss, finish

MEMORY_MIB, ROW_COUNT, COMMIT_COUNT = 256, 3000, 1600


def append_rows(_):
    data = pa.py_buffer(os.urandom(32 * ROW_COUNT).hex().encode())
    keys = pa.Array.from_buffers(pa.binary(64), ROW_COUNT, [None, data]).cast(pa.string())
    return table.append(pa.table({"id": keys})).version


with Deployment(cache={"memory_bytes": 2048 * MIB}, latency_ms=(5, 10)) as cluster:
    table = cluster.connect().create_table("t", [{"id": "first"}], primary_key="id")
    node = next(node for node in cluster.caches if node.url == table.describe().url)
    cluster.stop(node)
    cluster.start(node, memory_bytes=MEMORY_MIB * MIB)
    cluster.require_ready()
    cluster.post("table/t/take", {"row_ids": [0]}, node=node).raise_for_status()
    with PeakRss([{"pid": node.process.pid}], kill_mib=3000) as peak:
        started_at = time.time()
        if not IS_CONTROL:
            node.process.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(4) as executor:
            version = max(executor.map(append_rows, range(COMMIT_COUNT)))
        time.sleep(12)  # One archive interval.
        print(f"version {version} after {time.time() - started_at:.0f} s, peak {peak.mib} MiB")
        node.process.send_signal(signal.SIGCONT)
        time.sleep(10)
        cluster.post("table/t/take", {"row_ids": [0]}, node=node).raise_for_status()
    finish(peak.mib <= 1.5 * MEMORY_MIB, f"an RSS of about {MEMORY_MIB} MiB", f"{peak.mib} MiB")
