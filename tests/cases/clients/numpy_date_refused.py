"""A numpy.datetime64 with the unit of days is refused as a value and as a key of a date32 column."""

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case

date = np.datetime64("2024-01-01")
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as cluster:
    table = cluster.connect().create_table(
        "t", pa.schema([("day", pa.date32())]), primary_key="day"
    )
    result, _ = attempt(lambda: (table.append([{"day": date}]), table.get([date]).num_rows)[1])
print(f"expected 1 row; got {result!r}")
exit_case(has_failed=result != 1)
