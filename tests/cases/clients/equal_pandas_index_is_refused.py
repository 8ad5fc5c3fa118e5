"""A data frame from `set_index("id", drop=False).convert_dtypes()` has the same values in its index
and its column. Every write of it is refused: "the data frame's index has the same name and other values".
"""

import pandas as pd
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "value": 0}], primary_key="id")
    frame = pd.DataFrame({"id": [0, 1], "value": [5, 6]}).set_index("id", drop=False)
    outcome, _ = attempt(lambda: table.upsert(frame if IS_CONTROL else frame.convert_dtypes()))
    finish(not isinstance(outcome, Exception), "the upsert lands", format_result(outcome))
