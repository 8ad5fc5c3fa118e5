"""A cluster has namespaces and keys, and no table yet. `pennon archive` exits 0, but a restore
finds no archive and recovers neither. With --control it has a table.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1) as cluster:
    cluster.require_command("namespaces", "create", "tenant")
    cluster.require_command("keys", "create", "agents", "--namespace", "tenant")
    if IS_CONTROL:
        cluster.connect().create_table("t", [{"id": 0}])
    archive_status, _ = cluster.run_command("archive")
    cluster.recreate_cluster()
    restore_result = cluster.run_command("restore")
    finish(
        archive_status != 0 or "agents" in cluster.require_command("keys", "list"),
        "restore recovers the key, or archive fails",
        f"archive exited with {archive_status}; restore: {restore_result}",
    )
