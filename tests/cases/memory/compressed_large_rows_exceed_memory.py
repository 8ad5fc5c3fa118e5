# load: heavy
"""Ten Lance appends store 80 sparse masks of 50 MiB, which Lance compresses by default. One cold
get of ten `name` values takes a 1 GiB node far over its budget. With --control the masks have 50
KiB.
"""

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, PeakRss, attempt, finish

MEMORY_MIB, KILL_MIB, FILE_COUNT, ROWS_PER_FILE = 1024, 4000, 10, 8
MASK_BYTES = 50 * (1024 if IS_CONTROL else MIB)
SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), False, {"lance-schema:unenforced-primary-key": "true"}),
        ("name", pa.string()),
        ("mask", pa.large_binary()),
    ]
)

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    masks = pa.array(
        [
            np.random.default_rng(index).bytes(1000).ljust(MASK_BYTES, b"\0")
            for index in range(ROWS_PER_FILE)
        ],
        pa.large_binary(),
    )
    first_ids = range(0, FILE_COUNT * ROWS_PER_FILE, ROWS_PER_FILE)
    for first_id in first_ids:
        ids = range(first_id, first_id + ROWS_PER_FILE)
        lance.write_dataset(
            pa.table([ids, [f"scan {key}" for key in ids], masks], SCHEMA),
            namespace_client=namespace,
            table_id=["t"],
            mode="append" if first_id else "create",
            enable_stable_row_ids=True,
        )
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    table = cluster.connect().open_table("t")
    with PeakRss(cluster.caches, KILL_MIB) as peak:
        result, duration_s = attempt(
            lambda: table.get(keys=list(first_ids), columns=["name"])["name"].to_pylist()
        )
finish(
    peak.mib <= 1.1 * MEMORY_MIB,
    f"a peak RSS of about {MEMORY_MIB} MiB at most",
    f"{peak.mib} MiB; {result!r} in {duration_s:.1f} s",
)
