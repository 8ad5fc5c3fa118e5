# load: heavy
"""A read key sends two requests within the documented sizes: a REST prefetch that repeats one
fragment id (6 MB), and a native take with 60 million empty column names (60 MB). Each must be
answered or refused within memory_bytes. `--control` names the fragment and the column once.
"""

import time

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, attempt, create_key, finish

BUDGET_MIB = 1024

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster:
    key, peaks_mib = create_key(cluster, "tenant", "read"), {}
    cluster.connect().create_table("tenant$t", pa.table({"id": np.arange(3_000_000)}))
    calls = {
        "prefetch": lambda: cluster.post(
            "/v1/table/tenant$t/prefetch",
            {"fragment_ids": [0] * (1 if IS_CONTROL else 2_000_000)},
            key=key,
            wait_ms=30_000,
        ),
        "take": lambda: (
            cluster.connect(key, read_timeout_s=20)
            .open_table("tenant$t")
            .take([0], columns=[""] * (1 if IS_CONTROL else 60_000_000))
        ),
    }
    for name, send_request in calls.items():
        with PeakRss(cluster.caches, kill_mib=2 * BUDGET_MIB) as peak:
            attempt(send_request)
            time.sleep(1)
        peaks_mib[name] = peak.mib
        cluster.kill(cluster.caches[0])
        cluster.start(cluster.caches[0])
finish(
    max(peaks_mib.values()) <= BUDGET_MIB,
    f"the node stays within {BUDGET_MIB} MiB",
    f"peaks in MiB, with a kill at twice the budget: {peaks_mib}",
)
