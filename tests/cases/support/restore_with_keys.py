"""A forced admission during a restore into a cluster that has an API key and a namespace."""

import sys
import time

from support.deployment import poll_until
from support.exit_status import FAILURE_EXIT_STATUS
from support.recoveries import get_surviving_version
from support.takeover import interrupt_restore_after_takeover

SETTINGS = {"ownership_lease_ms": 3000, "archive_interval_ms": 600_000}


def check_forced_restore_keeps_keys(cluster):
    """Ends the case. The bucket's earlier owner runs, and has version 2 of table `t`."""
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
    version = get_surviving_version(cluster)
    print(f"{has_key=} {has_namespace=} {version=}")
    sys.exit(0 if has_key and has_namespace and version == 2 else FAILURE_EXIT_STATUS)
