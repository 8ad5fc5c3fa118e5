"""A table was renamed under catalog format 3, whose archive omits vacant names. After a restore a
new table takes the name. A REST take with a version of the earlier table, and no `table_id`, returns
the new table's row. With --control the archive has format 2.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish
from support.releases import build_unpack_prefix

PREFIX = build_unpack_prefix("8f4e5eb" if IS_CONTROL else "16d2364", has_catalog=False)

with Cluster(*FAST_STORE, prefix=PREFIX) as cluster:
    cluster.cli("restore").check_returncode()
    cluster.connect().create_table("in_snapshot$old_name", [{"id": "new"}])
    response = cluster.post("/v1/table/in_snapshot$old_name/take", {"row_ids": [0], "version": 1})
    finish("table_id" in response.text, "a refusal for lack of table_id", response.status_code)
