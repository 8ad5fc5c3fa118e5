# load: heavy
"""Overwrites one table 60 times with 200,000 rows of 36-byte keys. Every voter keeps the keys of
each replaced table in RAM and in its snapshots for the 7 days of the retention, not for
`transaction_lifetime_s`. `--control` upserts the same rows instead.
"""

import os
import time

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, finish, rss_mib

ROW_COUNT, KEY_BYTES = 200_000, 36
offsets = np.arange(ROW_COUNT + 1, dtype=np.int32) * KEY_BYTES
characters = os.urandom(ROW_COUNT * KEY_BYTES // 2).hex().encode()
rows = pa.table(
    {"id": pa.StringArray.from_buffers(ROW_COUNT, pa.py_buffer(offsets), pa.py_buffer(characters))}
)

with Cluster(*FAST_STORE, "--catalog-set", "transaction_lifetime_s=10") as cluster:
    table = cluster.connect().create_table("t", rows, primary_key="id")
    for _ in range(60):
        if IS_CONTROL:
            table.upsert(rows)
        else:
            cluster.post(
                "/v1/table/t/create", rows, mode="overwrite", primary_key="id"
            ).raise_for_status()
    time.sleep(30)
    # Slow writes to another table bring about a snapshot, which shows what the state holds.
    other_table, voter = (
        cluster.connect().create_table("other", [{"id": "first"}], primary_key="id"),
        cluster.catalogs[0],
    )
    previous_bytes = cluster.metric(voter, "pennon_raft_snapshot_bytes")
    while cluster.metric(voter, "pennon_raft_snapshot_bytes") == previous_bytes:
        other_table.delete(keys=rows["id"])
        time.sleep(1.5)
    snapshot_mib = cluster.metric(voter, "pennon_raft_snapshot_bytes") // MIB
    sizes_mib = [rss_mib(node) for node in cluster.catalogs]

finish(
    snapshot_mib < 200,
    "a snapshot of under 200 MiB",
    f"{snapshot_mib:.0f} MiB; the voters' RSS is {sizes_mib} MiB",
)
