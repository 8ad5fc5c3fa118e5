"""A forced admission that loses the start of a restore loses every archived table.

One voter of the new cluster is down when `pennon restore` starts. The other two lose their disks
after the takeover of the bucket, and the operator forces admission. The cluster serves an empty
catalog, refuses `restore`, and archives the empty catalog, so a later restore finds no table.
`--control` finishes the restore before the loss of the disks.
"""

import sys
import time

from support.deployment import Deployment
from support.exit_status import FAILURE_EXIT_STATUS
from support.takeover import interrupt_restore_after_takeover

with Deployment(3, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    time.sleep(2)  # The leader records `earlier_object_id`.
    survivor = cluster.stop_follower()
    if "--control" in sys.argv:
        cluster.require_command("restore")
    else:
        interrupt_restore_after_takeover(cluster)
    cluster.recover_from_lost_majority(survivor)
    status, output = cluster.run_command("restore")
    recovered_names = cluster.connect().list_tables()
    print("repeated restore:", output, "tables:", recovered_names)
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    restored_names = cluster.connect().list_tables()
    print("tables after a restore with empty disks:", restored_names)
sys.exit(0 if status == 0 and recovered_names == restored_names == ["t"] else FAILURE_EXIT_STATUS)
