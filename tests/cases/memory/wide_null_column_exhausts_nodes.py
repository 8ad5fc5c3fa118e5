# load: heavy
"""pylance adds a null column whose fixed size is 4 GiB a row. The limit is 64 MiB, but the commit
lands, and the next compaction takes each primary in turn past twice its budget. `--control` adds a
column of 768 floats.
"""

import time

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
    table = cluster.connect(create_key(cluster, "tenant", "write")).create_table(
        "tenant$t", pa.table({"id": [0]})
    )
    field = pa.field("tensor", pa.list_(pa.float32(), 768 if IS_CONTROL else 1024 * 1024 * 1024))
    with table.pause_compaction():
        for index in range(1, 110):
            table.append([{"id": index}])
        result, _ = attempt(lambda: table.snapshot().to_lance().add_columns(field))
    time.sleep(60)
    running_count = count_running(cluster.caches)
finish(
    peak.mib <= BUDGET_MIB and running_count == 3,
    f"the column is refused, or each cache node stays within {BUDGET_MIB} MiB",
    f"the commit {'was refused' if isinstance(result, Exception) else 'landed'}; peak {peak.mib} MiB; {running_count} of 3 nodes stayed below twice the budget",
)
