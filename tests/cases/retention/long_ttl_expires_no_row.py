"""A time to live of 80 years has a cutoff before 1970, and rows from 1901 and 1925 stay. The control
has 40 years, which selects the same rows.
"""

import datetime
import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.searches import list_ids

with Cluster(*SMALL_CLUSTER) as cluster:
    dates = [datetime.date(1901, 4, 2), datetime.date(1925, 9, 30), datetime.date.today()]
    table = cluster.connect().create_table(
        "records", pa.table({"id": [1, 2, 3], "filed_on": dates}), primary_key="id"
    )
    table.set_ttl("filed_on", (40 if IS_CONTROL else 80) * 365 * 86_400)
    deadline = time.time() + 60
    while (ids := list_ids(table.snapshot().to_lance())) != [3] and time.time() < deadline:
        time.sleep(0.5)
    finish(ids == [3], "ids [3] remain", f"ids {ids} remain")
