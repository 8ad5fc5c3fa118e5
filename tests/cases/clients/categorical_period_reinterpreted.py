"""Monthly pandas periods in a categorical column are upserted into a table keyed by daily periods.
The months' ordinals are stored as days, and replace and delete other rows.
"""

import pandas as pd
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

months = pd.Series(pd.period_range("2020-01", periods=2, freq="M"))
if not IS_CONTROL:
    months = months.astype("category")
days = pd.Series(pd.period_range("1971-08-24", periods=2, freq="D"))

with Cluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table(
        "sales", pd.DataFrame({"day": days, "total": [1, 2]}), primary_key="day"
    )

    def read_rows():
        frame = table.get(days).to_pandas()
        return dict(zip(frame["day"].astype(str), frame["total"], strict=False))

    expected_rows = read_rows()
    upsert, _ = attempt(lambda: table.upsert(pd.DataFrame({"day": months[:1], "total": [999]})))
    delete, _ = attempt(lambda: table.delete(months[1:]))
    actual_rows = read_rows()
    finish(
        actual_rows == expected_rows,
        f"InvalidInput twice, rows {expected_rows}",
        f"upsert of 2020-01: {upsert!r}; delete of 2020-02: {delete!r}; rows {actual_rows}",
    )
