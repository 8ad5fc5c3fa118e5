# load: heavy
"""A catalog node has no memory budget, and keeps every key of the last 120 s of commits, also the
absent keys of a delete.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, PeakRss, attempt, exit_case

KEY_COUNT, KEY_BYTES, COMMIT_COUNT = 1_000_000, 36, 60
offsets = pa.py_buffer(np.arange(KEY_COUNT + 1, dtype=np.int32) * KEY_BYTES)
keys = pa.Array.from_buffers(
    pa.string(),
    KEY_COUNT,
    [None, offsets, pa.py_buffer(os.urandom(KEY_COUNT * KEY_BYTES // 2).hex().encode())],
)
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as cluster:
    tables = [
        cluster.connect().create_table(f"t{index}", [{"id": "a"}], primary_key="id")
        for index in range(2)
    ]
    with PeakRss(cluster.catalogs) as peak, ThreadPoolExecutor(2) as pool:
        list(
            pool.map(
                lambda index: attempt(lambda: tables[index % 2].delete(keys=keys)),
                range(COMMIT_COUNT),
            )
        )
print(
    f"expected a catalog RSS under 1024 MiB for 2 one-row tables and 60 deletes of 1 million absent keys; got {peak.mib} MiB"
)
exit_case(has_failed=not (peak.mib <= 1024))
