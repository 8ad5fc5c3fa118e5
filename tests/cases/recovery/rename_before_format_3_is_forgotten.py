"""A table was renamed under catalog format 2, which recorded no renames. After the upgrade a new
table takes the name. A REST take with a version of the earlier table, and no `table_id`, returns
the new table's row. With --control the stored cluster has format 3.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish
from support.releases import build_unpack_prefix

PREFIX = build_unpack_prefix("16d2364" if IS_CONTROL else "8f4e5eb")

with Cluster(*FAST_STORE, prefix=PREFIX) as cluster:
    cluster.connect().create_table("in_log$old_name", [{"id": "new"}])
    response = cluster.post("/v1/table/in_log$old_name/take", {"row_ids": [0], "version": 1})
    finish("table_id" in response.text, "a refusal for lack of table_id", response.status_code)
