# load: heavy
"""A Lance client deletes 9% of a fragment of a million rows with keys of 64 bytes, on a node of 256 MiB.
The commit is refused each time: "the stored values of a row would take ... bytes to decode" (L2, L6).
16d2364 commits it within `memory_bytes`.

`read_row_keys` (translate/keys.rs) takes all deleted keys of a fragment in one `take_fragment_rows`, which
requests nearly the whole key column. Since ffa1349 `CommitSource` counts those bytes as one row's, and
only `read_fragment_prefix` retries with fewer rows. With --control as many adjacent rows are deleted.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, attempt, finish
from support.lance_clients import KEY_METADATA, build_table_options, open_dataset

ROW_COUNT, KEY_BYTES, DELETED_ROW_COUNT = 1_000_000, 64, 90_909

offsets = np.arange(ROW_COUNT + 1, dtype=np.int32) * KEY_BYTES
characters = np.random.default_rng(0).integers(48, 123, ROW_COUNT * KEY_BYTES, dtype=np.uint8)
keys = pa.StringArray.from_buffers(ROW_COUNT, pa.py_buffer(offsets), pa.py_buffer(characters))
schema = pa.schema([pa.field("key", pa.string(), False, KEY_METADATA), ("n", pa.int64())])
rows = pa.table([keys, np.arange(ROW_COUNT)], schema=schema)

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "256MiB") as cluster:
    lance.write_dataset(
        rows.to_reader(8192), enable_stable_row_ids=True, **build_table_options(cluster)
    )
    predicate = f"n < {DELETED_ROW_COUNT}" if IS_CONTROL else "n % 11 = 1"
    with PeakRss(cluster.caches) as peak:
        result, _ = attempt(lambda: open_dataset(cluster).delete(predicate))
    row_count = open_dataset(cluster).count_rows()
finish(
    row_count == ROW_COUNT - DELETED_ROW_COUNT,
    f"{ROW_COUNT - DELETED_ROW_COUNT} rows",
    f"{row_count} rows, {peak.mib} MiB, {result}",
)
