"""A table whose dictionaries decode to far more than their size in the files."""

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, PeakRss, empty_caches, finish

ROWS_PER_FILE = 8


def check_cold_take(memory_mib, file_count, mask_bytes):
    """Takes one row of each file, and ends the case."""
    generator = np.random.default_rng(0)
    masks = [generator.bytes(1000).ljust(mask_bytes, b"\0") for _ in range(ROWS_PER_FILE)]
    names = [f"scan {index}" for index in range(ROWS_PER_FILE)]
    rows = pa.table({"name": names, "mask": pa.array(masks).dictionary_encode()})
    with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{memory_mib}MiB") as cluster:
        client = lance_namespace.connect(
            "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
        )
        for mode in ["create"] + ["append"] * (file_count - 1):
            lance.write_dataset(
                rows, namespace_client=client, table_id=["t"], mode=mode, enable_stable_row_ids=True
            )
        empty_caches(cluster)
        table = cluster.connect().open_table("t")
        with PeakRss(cluster.caches, 4000) as peak:
            row_ids = list(range(0, file_count * ROWS_PER_FILE, ROWS_PER_FILE))
            result = table.take(row_ids, columns=["name"])["name"].to_pylist()
    finish(
        peak.mib <= 1.1 * memory_mib and result == names[:1] * file_count,
        f"{file_count} names, and a peak RSS of about {memory_mib} MiB at most",
        f"{result}, {peak.mib} MiB",
    )
