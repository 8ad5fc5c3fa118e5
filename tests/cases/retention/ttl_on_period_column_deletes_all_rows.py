"""A table has a pandas `period[D]` column with dates in 2040, and gets `set_ttl("day", 30 days)`. The
count of days is read as Unix seconds, and all rows are deleted. A refusal is right too. In the control,
`day` is a date.
"""

import contextlib
import time

import pandas as pd
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

import pennon

ROW_COUNT, TTL_S = 100, 30 * 86_400
periods = pd.period_range("2040-01-01", periods=ROW_COUNT, freq="D")
days = periods.to_timestamp().date if IS_CONTROL else periods

with Cluster(*SMALL_CLUSTER) as cluster:
    frame = pd.DataFrame({"id": range(ROW_COUNT), "day": days})
    table = cluster.connect().create_table("memories", frame, primary_key="id")
    with contextlib.suppress(pennon.InvalidInputError):
        table.set_ttl("day", TTL_S)
    time.sleep(5)
    row_count = table.get(list(range(ROW_COUNT))).num_rows
finish(row_count == ROW_COUNT, f"{ROW_COUNT} rows", f"{row_count} rows")
