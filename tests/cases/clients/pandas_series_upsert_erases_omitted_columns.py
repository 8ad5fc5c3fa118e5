"""An upsert of a pandas Series of dicts, such as `frame["payload"]` or `pandas.read_json(typ="series")`,
is acknowledged and stores null in each column that a dict omits. It also stores a naive datetime
among zoned ones as UTC. The same dicts in a list keep the omitted columns, and the datetimes are refused.

Promise: W4 (an omitted column keeps its value), V1 and V7 (exact or refused).
Trigger: the rows are in a Series. With --control they are in a list.
Cause: `convert_rows` in python/pennon/_inputs.py takes any object with `__arrow_c_stream__` as Arrow
data. A Series implements it with `pyarrow.array`, which infers one struct type for all dicts.
"""

import datetime

import pandas
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

build_rows = list if IS_CONTROL else pandas.Series
zoned_time = datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc)
with Cluster(*SMALL_CLUSTER) as cluster:
    rows = [{"id": key, "score": 0, "text": "kept", "time": zoned_time} for key in (1, 2)]
    table = cluster.connect().create_table("t", rows, primary_key="id")
    changes = build_rows([{"id": 1, "score": 5}, {"id": 2, "text": "new"}])
    print("upsert:", format_result(attempt(lambda: table.upsert(changes))[0]))
    stored = table.get([1, 2], ["score", "text"]).to_pylist()
    times = [{"id": 3, "time": zoned_time}, {"id": 4, "time": datetime.datetime(2026, 1, 1)}]
    result = attempt(lambda: table.append(build_rows(times)))[0]
finish(
    all(None not in row.values() for row in stored) and isinstance(result, Exception),
    "no stored value becomes null, and the mixed datetimes are refused",
    f"{stored}; mixed datetimes: {format_result(result)}",
)
