"""An update reads the stored rows in slices, in input order and one slice at a time. Unsorted keys
load each extent many times.
"""

import numpy as np
import pyarrow as pa
from support.harness import Cluster, attempt, exit_case

import pennon

ROW_COUNT, ROW_BYTES, KEY_COUNT = 400_000, 4_300, 40_000
offsets = pa.py_buffer(np.arange(ROW_COUNT + 1, dtype=np.int64) * ROW_BYTES)
values = pa.Array.from_buffers(
    pa.large_binary(),
    ROW_COUNT,
    [None, offsets, pa.py_buffer(np.random.default_rng(0).bytes(ROW_COUNT * ROW_BYTES))],
)
rows = pa.table({"id": np.arange(ROW_COUNT), "score": np.zeros(ROW_COUNT), "v": values})
keys = np.random.default_rng(0).choice(ROW_COUNT, KEY_COUNT, replace=False)
outcomes = []
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1
) as cluster:  # memory_bytes is 1 GiB, and the table has 1.7 GB.
    table = cluster.connect().create_table("t", rows, primary_key="id")
    with table.pause_compaction():
        for ordered_keys in (np.sort(keys), keys):
            first_count = cluster.metric(cluster.caches[0], "pennon_row_extent_store_loads_total")
            result, duration_s = attempt(
                lambda: table.update(pa.table({"id": ordered_keys, "score": np.ones(KEY_COUNT)}))
            )
            load_count = (
                cluster.metric(cluster.caches[0], "pennon_row_extent_store_loads_total")
                - first_count
            )
            outcomes.append(
                f"{type(result).__name__} in {duration_s:.0f} s, {load_count:.0f} loads"
            )
            keys += 1  # The next update reads other rows, which the first has not moved.
print(f"expected about the result of sorted keys ({outcomes[0]}); got {outcomes[1]}")
exit_case(has_failed=not (isinstance(result, pennon.CommitResult)))
