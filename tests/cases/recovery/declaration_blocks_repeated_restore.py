"""A restore has taken the bucket over, and the log has no record of it: 16d2364 logged none, and here
the disk is rolled back. A declaration must be refused, or the cluster is in use and cannot be restored.
"""

from support.deployment import Deployment
from support.harness import finish
from support.takeover import interrupt_restore_after_takeover

with Deployment(1, 1, {"ownership_lease_ms": 2000}, latency_ms=(1, 3)) as cluster:
    [voter] = cluster.voters
    cluster.connect().create_table("t", [{"id": 1}])
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.back_up_disk(voter)
    interrupt_restore_after_takeover(cluster)
    cluster.stop(*cluster.caches)
    cluster.roll_back_disk(voter)
    cluster.start(voter, *cluster.caches)
    cluster.require_ready()
    is_declared = cluster.post("table/early/declare").ok
    status, output = cluster.run_command("restore")
    actual = (is_declared, status, cluster.connect().list_tables())
finish(actual == (False, 0, ["t"]), "no declaration, and a restore of t", f"{actual}: {output}")
