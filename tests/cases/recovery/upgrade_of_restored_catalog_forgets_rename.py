"""A table was renamed, and 16d2364 restored the catalog, which lost its former names. After the upgrade a
new table takes the name. A REST take with a version of the earlier table, and no `table_id`, returns the
new table's row.
"""

from support.harness import FAST_STORE, Cluster
from support.releases import build_unpack_prefix, check_pinned_take_is_refused

PREFIX = build_unpack_prefix("faults/16d2364")

with Cluster("--cache-nodes=1", *FAST_STORE, prefix=PREFIX) as cluster:
    cluster.connect().create_table("vacant", [{"id": "new"}])
    check_pinned_take_is_refused(cluster, "vacant")
