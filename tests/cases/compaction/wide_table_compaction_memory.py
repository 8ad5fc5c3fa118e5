# load: heavy
"""Compaction reserves at most 56 MiB for the encoder, which buffers up to 8 MiB of decoded values
for each column.
"""

import time

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, PeakRss, exit_case

BATCH_ROW_COUNT, BATCH_COUNT = 10_000, 40
flags = pa.array((np.arange(BATCH_ROW_COUNT) % 100 == 0).astype(np.int64))
rows = pa.table({f"feature_{index}": flags for index in range(500)})
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    table = cluster.connect().create_table("t", rows.schema)
    with table.pause_compaction():
        table.append(pa.concat_tables([rows] * BATCH_COUNT))
    with PeakRss(cluster.caches) as peak:
        deadline = time.time() + 300
        while (
            time.time() < deadline
            and peak.mib <= 1536
            and not cluster.metric(cluster.caches[0], "pennon_compactions_total")
        ):
            time.sleep(0.5)
print(
    f"expected RSS within 1024 MiB while 400,000 sparse rows of 500 columns are compacted; got {peak.mib} MiB or more"
)
exit_case(has_failed=not (peak.mib <= 1024))
