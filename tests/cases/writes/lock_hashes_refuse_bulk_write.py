# load: heavy
"""A node of 256 MiB refuses a create of 3,500,000 integer keys, for the memory of their lock hashes.
The control has 3,000,000.
"""

import numpy as np
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, attempt, finish, format_result

ROW_COUNT = 3_000_000 if IS_CONTROL else 3_500_000

with Deployment(1, 1, cache={"memory_bytes": 256 * MIB}, latency_ms=(0, 0)) as cluster:
    database, rows = cluster.connect(write_timeout_s=120), pa.table({"id": np.arange(ROW_COUNT)})
    result, _ = attempt(lambda: database.create_table("t", rows, "id").describe().row_count)
finish(result == ROW_COUNT, ROW_COUNT, format_result(result))
