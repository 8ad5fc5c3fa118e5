"""A table has a time to live, and LanceDB's `create_table(mode="overwrite")` replaces it. The manual
ends the setting at an overwrite by `create`. It stays, and deletes the rows of the new table.

With --control the REST route `create` overwrites the table.
"""

import time

import lancedb
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish, wait_until

TTL_S = 20  # The table is checked every second.


def count_rows():
    return cluster.connect().open_table("t").describe().row_count


with Cluster(*SMALL_CLUSTER) as cluster:
    now_s = int(time.time())
    table = cluster.connect().create_table("t", [{"id": 0, "at": now_s - 2 * TTL_S}])
    table.set_ttl("at", TTL_S)
    assert wait_until(lambda: count_rows() == 0, 60)
    old_rows = pa.table({"id": [1, 2, 3], "at": [now_s - 86_400] * 3})
    if IS_CONTROL:
        call_route(cluster, "create", old_rows, mode="overwrite")
    else:
        properties = {"uri": cluster.url, "header.x-api-key": cluster.key}
        lancedb.connect_namespace("rest", properties).create_table("t", old_rows, mode="overwrite")
    ttl_s = cluster.connect().open_table("t").describe().ttl_s
    if ttl_s is not None:
        wait_until(lambda: count_rows() == 0, 10)
    result = (ttl_s, count_rows())
finish(result == (None, 3), "no time to live, and 3 rows", result)
