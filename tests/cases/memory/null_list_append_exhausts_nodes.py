# load: heavy
"""Python appends one null row, under 1 KB, whose list elements have a huge fixed size, to a
fixed-size list column. It must be stored or refused. The client's retries instead take every cache
node past twice its budget. `--control` gives the elements the table's size.
"""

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
    database = cluster.connect(create_key(cluster, "tenant", "write"), write_timeout_s=30)
    table = database.create_table(
        "tenant$t", pa.schema([("points", pa.list_(pa.list_(pa.float32(), 2), 768))])
    )
    element_type = pa.list_(pa.float64(), 2 if IS_CONTROL else 1_000_000)
    column = pa.ListArray.from_arrays([0, 0], pa.array([], element_type), mask=pa.array([True]))
    result, _ = attempt(lambda: table.append(pa.table({"points": column})))
    running_count = count_running(cluster.caches)
finish(
    peak.mib <= BUDGET_MIB and running_count == 3,
    f"3 cache nodes run within {BUDGET_MIB} MiB",
    f"the append gave {type(result).__name__}; peak {peak.mib} MiB; {running_count} of 3 nodes stayed below twice the budget",
)
