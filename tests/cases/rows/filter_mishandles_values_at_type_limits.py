"""A filter of `count_rows` or of a search selects the wrong rows, with no error: its literal is not
rounded to a float16 column, a time after the year 2262 is truncated to its column's unit, a number
with an exponent is rounded to float64, and a NaN with the sign bit, as from 0.0 / 0.0 on x86, is less
than every number. A refusal is right where `is_refusable` is set. The control has ordinary values.
"""

from datetime import date, datetime
from decimal import Decimal

import numpy
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

year = 2027 if IS_CONTROL else 9999
fraction = 0.5 if IS_CONTROL else 0.1
exponent = "" if IS_CONTROL else "e0"
nan = numpy.copysign(numpy.nan, 1 if IS_CONTROL else -1)
digits = "1.23456789012345678901"
last_second = pa.array([datetime(year, 12, 31, 23, 59, 59)], pa.timestamp("s"))
# The values of column `x`, the filter, the expected row count, and `is_refusable`.
CHECKS = [
    (pa.array(numpy.array([fraction], "float16")), f"x = {fraction}", 1, False),
    (pa.array([date(year, 12, 31)]), f"x < '{year}-12-31 23:59:59'", 1, True),
    (last_second, f"x < '{year}-12-31 23:59:59.999999'", 1, True),
    (pa.array([2**53]), f"x = {2**53 + 1}{exponent}", 0, True),
    (pa.array([Decimal(digits)]), f"x = {digits}{exponent}", 1, True),
    (pa.array(numpy.array([nan], "float32")), "x < 0.5", 0, False),
    (pa.array(numpy.array([nan], "float64")), "x < 0.5", 0, False),
]

with Cluster(*SMALL_CLUSTER) as cluster:
    database, mismatches = cluster.connect(), []
    for index, (values, predicate, expected_count, is_refusable) in enumerate(CHECKS):
        database.create_table(f"t{index}", pa.table({"x": values}))
        response = cluster.post(f"/v1/table/t{index}/count_rows", {"predicate": predicate})
        if response.json() != expected_count and not (is_refusable and response.status_code == 400):
            mismatches.append(f"{values.type}, {predicate}: {response.text}")
finish(not mismatches, "no wrong count", mismatches)
