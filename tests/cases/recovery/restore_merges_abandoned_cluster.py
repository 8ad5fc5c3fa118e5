"""A bucket is reused "without its tables" as docs/catalog.md describes, and the new cluster has
tables. `pennon restore`, which is for "a new, empty catalog", is not refused there: it exits 0 and
adds the abandoned cluster's tables and, unreported, its API keys, which then work in the later
namespace of the same name. With --control the command is not run.
"""

import boto3
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(
    voter_count=1, cache_count=1, catalog={"ownership_lease_ms": 2000}, latency_ms=(0, 0)
) as cluster:
    cluster.require_command("namespaces", "create", "tenant")
    old_key = cluster.require_command(
        "keys", "create", "trial", "--namespace", "tenant", "--permission", "admin"
    )
    cluster.connect().create_table("tenant$trial", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    cluster.stop(*cluster.voters, *cluster.caches)
    store = cluster.store
    boto3.client(
        "s3",
        endpoint_url=store["endpoint"],
        region_name=store["region"],
        aws_access_key_id=store["access_key_id"],
        aws_secret_access_key=store["secret_access_key"],
    ).delete_object(Bucket=store["bucket"], Key="_pennon/owner")
    cluster.recreate_cluster()
    cluster.require_command("namespaces", "create", "tenant")
    cluster.connect().create_table("tenant$private", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    result = None if IS_CONTROL else cluster.run_command("restore")
    take_status = cluster.post("table/tenant$private/take", {"keys": [0]}, key=old_key).status_code
    finish(
        take_status == 401,
        "the abandoned cluster's key gets 401",
        f"restore: {result}; the key gets {take_status}",
    )
