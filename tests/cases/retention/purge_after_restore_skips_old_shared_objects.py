"""The bucket of release 37f4610, whose shared objects do not say whose files they hold, is restored.
A purge takes the time of the restore for the table's creation, skips those objects, and reports success.

With --control the catalog's disks are kept, and nothing is restored.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish, format_result
from support.releases import build_unpack_prefix

with Cluster(*FAST_STORE, prefix=build_unpack_prefix("37f4610", has_catalog=IS_CONTROL)) as cluster:
    if not IS_CONTROL:
        cluster.cli("restore").check_returncode()
    result, _ = attempt(cluster.connect().open_table("busy").purge)
is_refused = getattr(result, "kind", None) == "Unsupported" and "an earlier release" in str(result)
finish(is_refused, "the purge names an object that it cannot erase", format_result(result))
