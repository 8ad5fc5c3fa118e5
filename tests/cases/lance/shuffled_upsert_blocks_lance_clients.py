"""Rows upserted in random order take 4 bytes each in the manifest. At 9.6 million rows, pylance
commits and the export exceed the pool `large`.
"""

import time

import lance
import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case

ROW_COUNT = 3_200_000
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    table = cluster.connect().create_table("t", pa.schema([("id", pa.int64())]), primary_key="id")
    for start in range(0, 3 * ROW_COUNT, ROW_COUNT):
        keys = np.arange(start, start + ROW_COUNT)
        table.append(pa.table({"id": keys}))
        table.upsert(pa.table({"id": np.random.default_rng(0).permutation(keys)}))
    time.sleep(25)  # The export starts after 10 s without a commit.
    has_export_failed = "export" in cluster.cli("status").stdout
    snapshot = table.snapshot()
    result, _ = attempt(
        lambda: lance.write_dataset(
            pa.table({"id": [-1]}, snapshot.schema), snapshot.to_lance(), mode="append"
        )
    )
    has_landed = table.get([-1]).num_rows == 1
print(
    f"expected a one-row pylance append and the export to succeed; got {type(result).__name__}, landed {has_landed}, export failed {has_export_failed}"
)
exit_case(has_failed=not (has_landed and not has_export_failed))
