# expected-failure: strict
# load: heavy
"""A Lance client stores one list of 20 million integers in long runs, which take little space in the
file. A cold take of that row exceeds the budget of a node of 128 MiB, because no stored length gives
its decoded size. With --control the list has 20,000 integers.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    empty_caches,
    finish,
    format_result,
)
from support.lance_clients import build_table_options

MEMORY_MIB, ELEMENT_COUNT = 128, 20_000 if IS_CONTROL else 20_000_000

lists = pa.ListArray.from_arrays([0, ELEMENT_COUNT], np.arange(ELEMENT_COUNT) // 5000)
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    options = build_table_options(cluster)
    lance.write_dataset(pa.table({"value": lists}), enable_stable_row_ids=True, **options)
    empty_caches(cluster)
    with PeakRss(cluster.caches, 4000) as peak:
        result, _ = attempt(lambda: cluster.connect().open_table("t").take([0]).num_rows)
finish(
    peak.mib <= 1.1 * MEMORY_MIB and (result == 1 or "memory_bytes" in str(result)),
    f"the row or its refusal, within about {MEMORY_MIB} MiB",
    f"{peak.mib} MiB, {format_result(result)}",
)
