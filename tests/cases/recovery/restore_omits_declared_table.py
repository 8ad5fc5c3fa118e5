"""A table is declared with properties and a retention of a year, and `pennon archive` returns.
`pennon restore` exits 0 without it, so a later create under the name gets the default retention and
no properties. With --control the table gets its first version before the archive.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(
    voter_count=1, cache_count=1, catalog={"ownership_lease_ms": 2000}, latency_ms=(0, 0)
) as cluster:
    cluster.connect().create_table("other", [{"id": 0}])
    cluster.post(
        "table/t/declare", {"properties": {"owner": "a"}}, retention_s=365 * 86400
    ).raise_for_status()
    if IS_CONTROL:
        cluster.connect().create_table("t", [{"id": 0}])
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    response = cluster.post("table/t/describe")
    properties = response.json().get("properties")
    finish(
        properties == {"owner": "a"},
        "the table exists with its properties",
        f"describe: {response.status_code}, properties {properties}",
    )
