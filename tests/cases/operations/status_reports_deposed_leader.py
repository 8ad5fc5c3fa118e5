"""Both followers are killed. docs/cli.md says that `leader_id` of `pennon status --json` is null
without a leader. It still names the deposed leader.
"""

import json
import time

from support.harness import Cluster, exit_case


def get_leader_id(cluster):
    return json.loads(cluster.cli("status", "--json").stdout)["leader_id"]


with Cluster() as cluster:
    former_leader = next(node for node in cluster.catalogs if node["id"] == get_leader_id(cluster))
    for node in cluster.catalogs:
        if node is not former_leader:
            cluster.kill(node)
    time.sleep(10)
    leader_id, is_leader = (
        get_leader_id(cluster),
        cluster.metric(former_leader, "pennon_catalog_is_leader"),
    )
    print(cluster.cli("status").stdout)
print(
    f"expected leader_id None 10 s after the majority was lost, got {leader_id} (its pennon_catalog_is_leader is {is_leader:.0f})"
)
exit_case(has_failed=leader_id is not None)
