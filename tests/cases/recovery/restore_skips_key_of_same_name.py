"""The operator creates the cluster again with the steps of docs/deployment.md, which include `keys
create agents`, and runs `pennon restore`. It exits 0 with no warning, but the applications' key
`agents` is not recovered. With --control no key is created before the restore.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish


def create_tenant():
    cluster.run_command("namespaces", "create", "tenant")
    return cluster.run_command(
        "keys", "create", "agents", "--namespace", "tenant", "--permission", "write"
    )[1]


with Deployment(cache_count=1) as cluster:
    api_key = create_tenant()
    cluster.connect(api_key).create_table("tenant$t", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    if not IS_CONTROL:
        create_tenant()
    status, output = cluster.run_command("restore")
    take_status = cluster.post("table/tenant$t/take", {"keys": [0]}, key=api_key).status_code
    finish(
        take_status == 200 or "agents" in output,
        "the archived key works, or restore names it",
        f"restore exited with {status} and printed {output!r}; the key gets {take_status}",
    )
