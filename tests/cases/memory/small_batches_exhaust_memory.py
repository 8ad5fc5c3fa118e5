# load: heavy
"""A 14 MB append has 60,000 record batches of one row, as pa.concat_tables produces, and gives 2 of
the table's 52 columns. The node keeps 52 arrays for each batch, and exceeds memory_bytes. The
harness ends the node at 4 GiB. The control sends one batch.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, attempt, finish

ROW_COUNT, OMITTED_COLUMN_COUNT, BUDGET_MIB = 60_000, 50, 1024

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster:
    rows = pa.table({"id": range(ROW_COUNT), "text": ["text"] * ROW_COUNT})
    schema = pa.schema(
        [*rows.schema, *((f"label{index}", pa.int32()) for index in range(OMITTED_COLUMN_COUNT))]
    )
    table = cluster.connect().create_table("memories", schema, "id")
    if not IS_CONTROL:
        rows = pa.Table.from_batches(rows.to_batches(max_chunksize=1))
    with PeakRss(cluster.caches, kill_mib=4096) as peak:
        result, _ = attempt(lambda: table.append(rows))
    finish(
        peak.mib <= 1.1 * BUDGET_MIB,
        f"an RSS within {BUDGET_MIB} MiB",
        f"{peak.mib} MiB; {result!r:.60}",
    )
