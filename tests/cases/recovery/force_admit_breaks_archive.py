"""`force-admit` rolls the catalog back by over 64 archive objects, about 11 minutes of commits.
`pennon archive` then succeeds, but that archive cannot be restored. With --control the surviving
voter is not behind.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1, latency_ms=(1, 2), catalog={"cleanup_interval_ms": 200}) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    cluster.require_command("namespaces", "create", "tenant")
    cluster.require_command("archive")
    survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
    for _ in range(70):
        table.upsert([{"id": 0}])
        cluster.require_command("archive")
    time.sleep(5)
    cluster.recover_from_lost_majority(survivor)

    cluster.connect().open_table("t").upsert([{"id": 1}])
    cluster.require_command("archive")
    cluster.recreate_cluster()
    status, output = cluster.run_command("restore")
    finish(status == 0, "restore recovers the table", f"it exited with {status}: {output[:150]}")
