# load: heavy
"""Cold takes of 6 rows from a list column with a 60 MB dictionary in file format 2.0 take a default
node of 1 GiB to 1.2 to 1.6 GiB (M1). Each concurrent load of an extent reads and decodes the whole
dictionary without a reservation. With --control the lists have plain strings.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, empty_caches, finish
from support.lance_clients import build_table_options

MEMORY_MIB, ENTRY_COUNT, ENTRY_BYTES, ROW_COUNT = 1024, 10_000, 6000, 20_000

generator = np.random.default_rng(0)
keys = pa.array(generator.permutation(ROW_COUNT) % ENTRY_COUNT, pa.int32())
texts = pa.array([generator.bytes(ENTRY_BYTES // 2).hex() for _ in range(ENTRY_COUNT)])
column = texts.take(keys) if IS_CONTROL else pa.DictionaryArray.from_arrays(keys, texts)
rows = pa.table(
    {
        "id": np.arange(ROW_COUNT),
        "value": pa.ListArray.from_arrays(np.arange(ROW_COUNT + 1), column),
    }
)

with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    options = {"data_storage_version": "2.0", "enable_stable_row_ids": True}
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
