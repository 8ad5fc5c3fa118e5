"""After a forced admission, an interrupted `pennon restore` can be neither finished nor abandoned.

The voters are killed in the restore's wait after its takeover of the bucket. Two of three restart
with intact disks and get `force-admit`, with `--trust-disks` if this case has it. Each repeat fails
with "this cluster is in use", and each change with "the catalog is being restored".
`--control` restarts all three voters, and forces none.
"""

import sys
import time

from support.deployment import Deployment, poll_until
from support.exit_status import FAILURE_EXIT_STATUS
from support.takeover import interrupt_restore_after_takeover

with Deployment(3, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    interrupt_restore_after_takeover(cluster)
    cluster.start(*cluster.voters[:2])
    time.sleep(3)
    if "--control" not in sys.argv:
        cluster.force_admission(*cluster.voters[:2], trust_disks="--trust-disks" in sys.argv)
        cluster.require_ready(*cluster.voters[:2])
    cluster.start(cluster.voters[2])
    cluster.require_ready()
    is_restored = poll_until(lambda: cluster.run_command("restore")[0] == 0, 15)
    print("restore:", cluster.run_command("restore"))
    is_correct = (
        is_restored
        and cluster.connect().list_tables() == ["t"]
        and cluster.post("namespace/n/create").ok
    )
sys.exit(0 if is_correct else FAILURE_EXIT_STATUS)
