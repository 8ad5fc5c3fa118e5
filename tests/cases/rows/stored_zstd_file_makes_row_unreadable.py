"""A native append stores a 4.8 MB binary value: an Arrow IPC stream, compressed with zstd, of 640 MB of
sparse numbers. It is acknowledged, but once it is uncached a default node refuses `get` and `update`
of its row: "the values of a row would take 640000000 bytes to decode" (B1, V1, R3). 16d2364 served it.

Arrow IPC and Lance files precede each zstd frame with its length in 8 bytes. `ValueLimit::check_values`
finds these whole frames inside the user's value, which Lance never decompresses, and since ffa1349
their sum is a refusal instead of an estimate. With --control the stream is compressed with LZ4.
"""

import numpy as np
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    empty_caches,
    finish,
    format_result,
    ipc,
)

NUMBER_COUNT, NONZERO_COUNT = 80_000_000, 400_000

generator, numbers = np.random.default_rng(0), np.zeros(NUMBER_COUNT)
numbers[generator.integers(0, NUMBER_COUNT, NONZERO_COUNT)] = generator.random(NONZERO_COUNT)
value = ipc(pa.table({"x": numbers}), "lz4" if IS_CONTROL else "zstd", 65536)

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "1GiB") as cluster:
    first_row = pa.table({"id": [0], "file": [b"a"], "count": [0]})
    table = cluster.connect().create_table("t", first_row, primary_key="id")
    table.append([{"id": 1, "file": value, "count": 0}])
    empty_caches(cluster)
    table = cluster.connect().open_table("t")
    is_equal, _ = attempt(lambda: table.get([1])["file"][0].as_py() == value)
    update, _ = attempt(lambda: table.update([{"id": 1, "count": 1}]))
finish(
    is_equal is True and not isinstance(update, Exception),
    f"the value of {len(value)} bytes, and a commit",
    f"get: {format_result(is_equal)}; update: {format_result(update)}",
)
