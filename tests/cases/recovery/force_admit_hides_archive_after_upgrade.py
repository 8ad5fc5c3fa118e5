"""A forced admission hides the archive if 16d2364 started the interrupted restore.

Trigger: the voters of 16d2364 are killed after a restore's takeover of the bucket. After the upgrade
two restart with intact disks and get `force-admit`. The cluster serves an empty catalog, refuses
`restore`, and archives that catalog, so a later restore finds no table.
Broken promise: O2, O7 and catalog-operations (Forcing admission: it finishes such a restore).
Cause: that release's restore logs `ReserveArchiveObject` first, so `record_earlier_archive` never
sets `earlier_object_id`, and `find_newer_object_id` lists only above the reservation.
`recover_state` has `has_pending_restore` but no object id, and goes on to `FinishEpoch`.
`--control` forces no voter.
"""

import sys
import time

import pyarrow as pa
from support.exit_status import FAILURE_EXIT_STATUS
from support.recorded_release import UpgradedDeployment
from support.takeover import interrupt_restore_after_takeover

SETTINGS = {"ownership_lease_ms": 3000}


def interrupt_takeover():
    cluster.create_cluster()
    cluster.post("table/t/create", pa.table({"id": [1]})).raise_for_status()
    cluster.require_command("archive")
    cluster.recreate_cluster()
    interrupt_restore_after_takeover(cluster)


with UpgradedDeployment(3, 1, SETTINGS, latency_ms=(1, 3)) as cluster:
    cluster.run_released_step(interrupt_takeover)
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()
    cluster.stop(*cluster.voters)
    cluster.start(*cluster.voters[:2])
    time.sleep(3)
    if "--control" not in sys.argv:
        cluster.force_admission(*cluster.voters[:2])
        cluster.require_ready(*cluster.voters[:2])
    cluster.start(cluster.voters[2])
    cluster.require_ready()
    status, output = cluster.run_command("restore")
    recovered_names = cluster.connect().list_tables()
    print("repeated restore:", output, "tables:", recovered_names)
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    restored_names = cluster.connect().list_tables()
    print("tables after a restore with empty disks:", restored_names)
sys.exit(0 if status == 0 and recovered_names == restored_names == ["t"] else FAILURE_EXIT_STATUS)
