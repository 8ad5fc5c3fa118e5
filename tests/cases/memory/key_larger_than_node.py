# load: heavy
"""A Lance client appends 2,000 rows, of which one has a key of 300 MiB. A node of 128 MiB decodes the
key column whole, to cache the upload and to check the commit. With --control the key has 3,000 bytes.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    finish,
    format_result,
)

MEMORY_MIB = 128
keys = ["k" * (3000 if IS_CONTROL else 300 << 20), *map(str, range(1999))]

with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    table = cluster.connect().create_table("t", pa.table({"key": ["a"]}), primary_key="key")
    dataset = table.snapshot().to_lance()
    with PeakRss(cluster.caches, 4000) as peak:
        result, _ = attempt(lambda: dataset.insert(pa.table([keys], schema=dataset.schema)))
finish(
    peak.mib <= 1.1 * MEMORY_MIB and isinstance(result, Exception),
    f"a refusal within about {MEMORY_MIB} MiB",
    f"{peak.mib} MiB, {format_result(result)}",
)
