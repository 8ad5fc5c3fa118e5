"""A table's primary is cut off from the store. Writes land through the other cache nodes. It stays the
primary, so another node must export the table.
With --control the primary is not cut off.
"""

from support.harness import IS_CONTROL, finish, wait_until
from support.network import start_cluster

with start_cluster(catalog={"archive_interval_ms": 1000}) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    location = table.describe().location
    if not IS_CONTROL:
        cluster.cut([cluster.get_primary("t")], [cluster.store])
    version = table.append([{"id": 1}]).version
    manifest_key = f"{location}/_versions/{2**64 - 1 - version}.manifest"
    is_exported = wait_until(lambda: manifest_key in cluster.api.list_objects(location), 35)
finish(is_exported, f"version {version} is exported after 10 s idle", f"exported: {is_exported}")
