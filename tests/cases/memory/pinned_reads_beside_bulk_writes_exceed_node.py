# expected-failure: race
# load: heavy
"""Three readers pin up to 40 versions back while three clients write many of 100,000 narrow rows.

A node of 256 MiB exceeds its budget. With --control the readers pin only the latest version.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, PeakRss, attempt, finish

ROW_COUNT, DURATION_S = 100_000, 35


def build_rows(keys):
    return pa.table({"id": keys, "a": keys, "b": keys})


def write_rows(table, random):
    keys = random.choice(ROW_COUNT, random.choice([1500, 15_000, 40_000, 70_000]), replace=False)
    if random.integers(7) == 0:
        table.delete(pa.array(keys[:15_000]))
    else:
        table.upsert(build_rows(keys))


def read_rows(table, random):
    distance = 0 if IS_CONTROL else int(random.integers(40))
    keys = random.choice(ROW_COUNT, random.choice([20, 20, 1500]), replace=False)
    snapshot = table.snapshot(max(1, table.snapshot().version - distance))
    snapshot.take(snapshot.get(pa.array(keys), with_row_id=True)["_rowid"])


def count_successes(call, seed):
    table, random = cluster.connect().open_table("t"), np.random.default_rng(seed)
    deadline, success_count = time.time() + DURATION_S, 0
    while time.time() < deadline:
        success_count += attempt(lambda: call(table, random))[0] is None
    return success_count


with Cluster("--catalog-nodes", 1, "--cache-nodes", 2, *FAST_STORE) as cluster:
    for node in cluster.caches:
        cluster.kill(node)
        cluster.start(node, "--memory-bytes", str(256 * MIB))
    cluster.connect().create_table("t", build_rows(np.arange(ROW_COUNT)), "id")
    with PeakRss(cluster.caches) as peak, ThreadPoolExecutor(6) as pool:
        counts = list(pool.map(count_successes, [write_rows, read_rows] * 3, range(6)))
    assert min(sum(counts[0::2]), sum(counts[1::2])) > 0, counts
finish(peak.mib < 290, "an RSS under 290 MiB", f"{peak.mib} MiB")
