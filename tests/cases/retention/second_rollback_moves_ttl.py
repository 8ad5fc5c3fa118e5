"""An overwrite replaces Unix times by durations, which ends the time to live. The user rolls it back,
sets the time to live again, and later returns to the overwritten version. The first rollback did not
record that it replaced the column, so the setting stays on the durations, which are times in 1970,
and every row is deleted. The control restores the Unix times by an overwrite, not by a rollback.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import open_dataset

ROW_COUNT, TTL_S = 100, 20


def build_rows(expiry):
    return pa.table({"id": range(ROW_COUNT), "expiry": [expiry] * ROW_COUNT})


with Cluster(*SMALL_CLUSTER) as cluster:
    time_rows = build_rows(int(time.time()) + 86_400)
    table = cluster.connect().create_table("t", time_rows, primary_key="id")
    table.set_ttl("expiry", TTL_S)
    open_dataset(cluster).insert(build_rows(3600), mode="overwrite")
    duration_version = table.describe().version
    assert table.describe().ttl_column is None
    if IS_CONTROL:
        open_dataset(cluster).insert(time_rows, mode="overwrite")
    else:
        open_dataset(cluster, version=1).restore()
    table.set_ttl("expiry", TTL_S)
    open_dataset(cluster, version=duration_version).restore()
    wait_until(lambda: table.describe().row_count < ROW_COUNT, 5)
    description = table.describe()
finish(
    description.row_count == ROW_COUNT and description.ttl_column is None,
    f"{ROW_COUNT} rows, ttl_column=None",
    f"{description.row_count} rows, ttl_column={description.ttl_column!r}",
)
