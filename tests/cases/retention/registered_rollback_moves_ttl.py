"""Plain Lance overwrites a column of durations by Unix times. The table is registered, and gets a time
to live. A rollback to the durations keeps the setting, because an imported version lists no replaced
column. The durations are times in 1970, and every row is deleted. The control overwrites the table
after its registration.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import Bucket, open_dataset

ROW_COUNT, TTL_S, LOCATION = 100, 20, "imported/t.lance"


def build_rows(expiry):
    return pa.table({"id": range(ROW_COUNT), "expiry": [expiry] * ROW_COUNT})


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, time_rows = Bucket(cluster), build_rows(int(time.time()) + 86_400)
    bucket.write_dataset(build_rows(3600), LOCATION, enable_stable_row_ids=True)
    if not IS_CONTROL:
        bucket.write_dataset(time_rows, LOCATION, mode="overwrite")
    table = cluster.connect().register_table("t", LOCATION)
    if IS_CONTROL:
        open_dataset(cluster).insert(time_rows, mode="overwrite")
    table.set_ttl("expiry", TTL_S)
    open_dataset(cluster, version=1).restore()
    wait_until(lambda: table.describe().row_count < ROW_COUNT, 5)
    description = table.describe()
finish(
    description.row_count == ROW_COUNT and description.ttl_column is None,
    f"{ROW_COUNT} rows, ttl_column=None",
    f"{description.row_count} rows, ttl_column={description.ttl_column!r}",
)
