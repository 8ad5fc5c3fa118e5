# load: heavy
"""Four clients upsert and read batches of 20,000 rows on a node of 128 MiB, the least that is allowed.
Its resident memory exceeds that. With --control the node has 512 MiB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, finish

import pennon

MEMORY_MIB, DURATION_S, BATCH_ROW_COUNT = 512 if IS_CONTROL else 128, 20, 20_000


def write_and_read(index):
    """Returns the number of batches that were written and read."""
    generator, batch_count = np.random.default_rng(index), 0
    first_row = pa.table({"id": [0], "data": [b""]})
    table = cluster.connect().create_table(f"t{index}", first_row, primary_key="id")
    while time.time() < deadline:
        keys = generator.choice(500_000, BATCH_ROW_COUNT, replace=False)
        try:
            table.upsert(pa.table({"id": keys, "data": [generator.bytes(64) for _ in keys]}))
            table.get(keys=keys.tolist())
            batch_count += 1
        except pennon.PennonError as error:
            if not error.retryable:
                raise
    return batch_count


with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    deadline = time.time() + DURATION_S
    with PeakRss(cluster.caches) as peak, ThreadPoolExecutor(4) as executor:
        batch_counts = list(executor.map(write_and_read, range(4)))
finish(
    peak.mib <= 1.1 * MEMORY_MIB,
    f"a peak RSS of about {MEMORY_MIB} MiB at most",
    f"{peak.mib} MiB, after {batch_counts} batches",
)
