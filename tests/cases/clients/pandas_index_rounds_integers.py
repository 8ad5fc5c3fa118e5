"""A data frame has a named index level of 64-bit integers, one of which is missing. `create_table`
and a write to a float64 column store 2**60 + 1 as the float 2**60, with no error. In the control
the same values are in a column.
"""

import numpy
import pandas
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon

PARENT_ID = 2**60 + 1

parent_ids = pandas.Series([PARENT_ID, numpy.nan], dtype=object)
frame = pandas.DataFrame({"id": [1, 2], "parent_id": parent_ids})
stored_values = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    for name, levels in {"index": ["parent_id"], "multi_index": ["id", "parent_id"]}.items():
        rows = frame if IS_CONTROL else frame.set_index(levels)
        assert IS_CONTROL or rows.index.tolist()[0] in (PARENT_ID, (1, PARENT_ID)), rows.index
        table, _ = attempt(lambda: database.create_table(name, rows, primary_key="id"))
        if not isinstance(table, pennon.InvalidInputError):
            stored_values[name] = table.get([1])["parent_id"][0].as_py()
finish(
    all(value == PARENT_ID for value in stored_values.values()),
    f"a refusal, or {PARENT_ID}",
    stored_values,
)
