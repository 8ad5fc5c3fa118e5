"""A forced admission with intact disks loses the keys and namespaces from before a restore.

Trigger: the new cluster gets an API key and a namespace. `pennon restore` fences a running earlier
cluster, which archives its last commit. The voters are killed in the restore's wait, and two
restart with their disks and get `force-admit --trust-disks`.
Broken promise: O7 (`force-admit` loses nothing if the node has the disk that it stopped with).
Cause: `find_newer_object_id` in forced_recovery.rs takes the earlier cluster's last object for an
archive that is ahead of this log, so `replace_state` discards the state instead of merging into it.
`--control` restarts all three voters, and forces none.
"""

import sys
import time

from support.deployment import Deployment, poll_until
from support.exit_status import FAILURE_EXIT_STATUS
from support.takeover import interrupt_restore_after_takeover

SETTINGS = {"ownership_lease_ms": 3000, "archive_interval_ms": 600_000}

with Deployment(1, 1, SETTINGS, latency_ms=(1, 3)) as earlier_cluster:
    table = earlier_cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    earlier_cluster.require_command("archive")
    table.append([{"id": 2}])
    with Deployment(3, 1, SETTINGS, store=earlier_cluster.store) as cluster:
        cluster.require_command("keys", "create", "new_key", "--namespace", "")
        cluster.post("namespace/n/create").raise_for_status()
        interrupt_restore_after_takeover(cluster)
        cluster.start(*cluster.voters[:2])
        time.sleep(3)
        if "--control" not in sys.argv:
            cluster.force_admission(*cluster.voters[:2], trust_disks=True)
            cluster.require_ready(*cluster.voters[:2])
        cluster.start(cluster.voters[2])
        cluster.require_ready()
        assert poll_until(lambda: cluster.run_command("restore")[0] == 0)
        has_key = "new_key" in cluster.require_command("keys", "list")
        has_namespace = cluster.post("namespace/n/describe").ok
        version = cluster.connect().open_table("t").snapshot().version
        print(f"{has_key=} {has_namespace=} {version=}")
sys.exit(0 if has_key and has_namespace and version == 2 else FAILURE_EXIT_STATUS)
