"""Twelve Lance appends store sparse masks in a dictionary column. Lance compresses each file's
dictionary of 96 MiB with LZ4, and decodes it whole for any row. One cold take of twelve `name` values
takes a node of 512 MiB far over its budget. With --control the masks have 12 KiB.
"""

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, PeakRss, empty_caches, finish

MEMORY_MIB, FILE_COUNT, ROWS_PER_FILE = 512, 12, 8
MASK_BYTES = 12 * (1024 if IS_CONTROL else MIB)

generator = np.random.default_rng(0)
masks = [generator.bytes(1000).ljust(MASK_BYTES, b"\0") for _ in range(ROWS_PER_FILE)]
names = [f"scan {index}" for index in range(ROWS_PER_FILE)]
rows = pa.table({"name": names, "mask": pa.array(masks).dictionary_encode()})
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    client = lance_namespace.connect("rest", {"uri": cluster.url, "header.x-api-key": cluster.key})
    for mode in ["create"] + ["append"] * (FILE_COUNT - 1):
        lance.write_dataset(
            rows, namespace_client=client, table_id=["t"], mode=mode, enable_stable_row_ids=True
        )
    empty_caches(cluster)
    table = cluster.connect().open_table("t")
    with PeakRss(cluster.caches, 4000) as peak:
        row_ids = list(range(0, FILE_COUNT * ROWS_PER_FILE, ROWS_PER_FILE))
        result = table.take(row_ids, columns=["name"])["name"].to_pylist()
finish(
    peak.mib <= 1.1 * MEMORY_MIB and result == names[:1] * FILE_COUNT,
    f"{FILE_COUNT} names, and a peak RSS of about {MEMORY_MIB} MiB at most",
    f"{result}, {peak.mib} MiB",
)
