# load: heavy
"""Cold takes of 6 rows from a 15 MB dictionary in file format 2.2 take a node of 128 MiB to about
340 MiB (M1). With --control the column has distinct plain strings.

The dictionary exceeds 1/16 of the budget, so it is streamed. The rows of one extent use about 3 MB of it.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, empty_caches, finish
from support.lance_clients import build_table_options

MEMORY_MIB, ENTRY_COUNT, ENTRY_BYTES, ROW_COUNT = 128, 100, 150_000, 300

generator = np.random.default_rng(0)
keys = pa.array(generator.permutation(ROW_COUNT) % ENTRY_COUNT, pa.int32())
texts = pa.array(
    [
        generator.bytes(ENTRY_BYTES // 2).hex()
        for _ in range(ROW_COUNT if IS_CONTROL else ENTRY_COUNT)
    ]
)
column = texts if IS_CONTROL else pa.DictionaryArray.from_arrays(keys, texts)
rows = pa.table({"id": np.arange(ROW_COUNT), "value": column})

with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    options = {"data_storage_version": "2.2", "enable_stable_row_ids": True}
    lance.write_dataset(rows, **options, **build_table_options(cluster))
    empty_caches(cluster)
    table = cluster.connect().open_table("t")
    with PeakRss(cluster.caches, 4000) as peak:
        for _ in range(2):
            row_ids = generator.integers(0, ROW_COUNT, 6).tolist()
            values = table.take(row_ids)["value"].to_pylist()
            assert values == [rows["value"][row_id].as_py() for row_id in row_ids]
finish(
    peak.mib <= 1.1 * MEMORY_MIB, f"a peak RSS of about {MEMORY_MIB} MiB at most", f"{peak.mib} MiB"
)
