"""A table was renamed, 16d2364 restored the catalog, and a new table took the name before the upgrade.
No state shows that reuse, so a REST take with a version of the earlier table, and no `table_id`, must not
return the new table's row. `upgrade_of_restored_catalog_forgets_rename` reuses the name after the upgrade.
"""

from support.harness import FAST_STORE, Cluster
from support.releases import build_unpack_prefix, check_pinned_take_is_refused

PREFIX = build_unpack_prefix("faults/16d2364")

with Cluster("--cache-nodes=1", *FAST_STORE, prefix=PREFIX) as cluster:
    check_pinned_take_is_refused(cluster, "reused")
