# load: heavy
"""With a write key, pylance commits an append of 16 fragments with no data file and 4,000,000,000
rows each. It must be refused, or stay within memory_bytes. It lands, and each cache node that opens
the table passes twice its budget, also after a restart. `--control` uses 10 rows.
"""

import time

import lance
import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    PeakRss,
    attempt,
    count_running,
    create_key,
    finish,
)

BUDGET_MIB = 1024

with Cluster(*FAST_STORE) as cluster, PeakRss(cluster.caches, kill_mib=2 * BUDGET_MIB) as peak:
    key = create_key(cluster, "tenant", "write")
    dataset = (
        cluster.connect(key).create_table("tenant$t", pa.table({"id": [1]})).snapshot().to_lance()
    )
    fragments = [
        lance.FragmentMetadata(0, [], 10 if IS_CONTROL else 4_000_000_000) for _ in range(16)
    ]
    reply, _ = attempt(
        lambda: (
            f"version {lance.LanceDataset.commit(dataset, lance.LanceOperation.Append(fragments), read_version=1).version}"
        )
    )
    time.sleep(20)
    running_counts = [count_running(cluster.caches)]
    for node in cluster.caches:
        cluster.kill(node)
        cluster.start(node, wait=False)
    time.sleep(30)
    running_counts.append(count_running(cluster.caches))
finish(
    peak.mib <= BUDGET_MIB and running_counts == [3, 3],
    f"each cache node stays within {BUDGET_MIB} MiB, before and after a restart",
    f"the commit gave {str(reply)[:150]}; peak {peak.mib} MiB; with no further request, {running_counts} nodes stayed below twice the budget",
)
