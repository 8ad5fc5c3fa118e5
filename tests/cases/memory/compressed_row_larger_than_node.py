# load: heavy
"""A Lance client stores 150 MiB in one value or list that zstd compresses. A cold take of that row
exceeds the budget of a node of 128 MiB, which does not distinguish Lance's zstd frames from those inside
a value, and so does not refuse it. With --control the rows have 150 KiB.
"""

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    empty_caches,
    finish,
)
from support.lance_clients import build_table_options

MEMORY_MIB, SIZE_BYTES = 128, 150 << (10 if IS_CONTROL else 20)
VALUES = {
    "binary": bytes(SIZE_BYTES),
    "list": [str(index).ljust(SIZE_BYTES // 600) for index in range(600)],
}

failures = {}
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    for name, value in VALUES.items():
        options = build_table_options(cluster, name)
        lance.write_dataset(
            pa.table({"value": [value]}),
            data_storage_version="2.1",
            enable_stable_row_ids=True,
            **options,
        )
        empty_caches(cluster)
        table = cluster.connect().open_table(name)
        with PeakRss(cluster.caches, 4000) as peak:
            result, _ = attempt(lambda: table.take([0])["value"][0].as_py() == value)
        if peak.mib > 1.1 * MEMORY_MIB or not (result is True or "memory_bytes" in str(result)):
            failures[name] = f"{peak.mib} MiB, {result}"
finish(not failures, f"each row or its refusal, within about {MEMORY_MIB} MiB", failures)
