# load: heavy
"""pylance overwrites a table with 1,100,000 rows whose string keys have 1,000 bytes, within the
limits. The commit must land or be refused within memory_bytes. `--control` uses keys of about 30
bytes.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, attempt, finish

BUDGET_MIB = 1024
suffix = "" if IS_CONTROL else "a=b&" * 242

with (
    Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster,
    PeakRss(cluster.caches, kill_mib=3 * BUDGET_MIB) as peak,
):
    dataset = (
        cluster.connect()
        .create_table("t", pa.table({"url": ["a"]}), primary_key="url")
        .snapshot()
        .to_lance()
    )
    batches = (
        pa.record_batch(
            [[f"https://example.com/{batch_index}/{index}?{suffix}" for index in range(10_000)]],
            schema=dataset.schema,
        )
        for batch_index in range(110)
    )
    result, _ = attempt(
        lambda: dataset.insert(
            pa.RecordBatchReader.from_batches(dataset.schema, batches), mode="overwrite"
        )
    )
finish(
    peak.mib <= 1.1 * BUDGET_MIB,
    f"the node stays within {BUDGET_MIB} MiB, plus 10%",
    f"peak {peak.mib} MiB; the commit {'failed' if result else 'landed'}",
)
