"""With `store.bucket = "pennon/prod"`, or a `store.endpoint` that ends in the bucket, nodes are
ready, commits land and `pennon archive` exits 0. No listing works, so `pennon restore` fails after
the loss of the catalog's disks. MinIO behaves alike; only failing exports hint at it. With
--control the bucket has no prefix.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(
    voter_count=1, cache_count=1, catalog={"ownership_lease_ms": 2000}, latency_ms=(0, 0)
) as cluster:
    cluster.stop(*cluster.voters, *cluster.caches)
    cluster.wipe(*cluster.voters)
    if not IS_CONTROL:
        cluster.store["bucket"] = "pennon/prod"
    cluster.start(*cluster.voters, create_cluster=True)
    cluster.start(*cluster.caches)
    expected = "the nodes refuse the setting, or the restore works"
    if not cluster.is_ready(cluster.caches[0], 20):
        finish(True, expected, "the nodes refuse the setting")
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    status, output = cluster.run_command("restore", timeout_s=30)
    finish(
        status == 0, expected, f"archive exited with 0, and restore with {status}: {output[:200]!r}"
    )
