# load: heavy
"""Ten clients each repeat an upsert of 80,000 rows of two integers (1.3 MB) to their own table. A node of
256 MiB reaches twice its `memory_bytes`, also at 16d2364. One of 512 MiB reached 757 MiB.

Broken promise: M1, "`memory_bytes` bounds the whole process" (docs/memory.md).

Cause: each upsert leaves 9 MB of history, which is truncated only once a second.

With --control each upsert has 800 rows.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, PeakRss, finish

ROW_COUNT, CLIENT_COUNT = 800 if IS_CONTROL else 80_000, 10
rows = pa.table({"id": range(ROW_COUNT), "value": range(ROW_COUNT)})


def upsert_rows(index):
    table = cluster.connect().create_table(f"t{index}", rows[:1], "id")
    while time.time() < deadline:
        table.upsert(rows)


limits = ["--memory-bytes", "256MiB", "--disk-bytes", "128MiB"]
with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *limits) as cluster:
    deadline = time.time() + 30
    with PeakRss(cluster.caches) as peak, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(upsert_rows, range(CLIENT_COUNT)))
finish(peak.mib < 320, "an RSS under 320 MiB", f"{peak.mib} MiB")
