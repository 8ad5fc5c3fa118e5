"""The recovery from a forced admission never ends if `earlier_object_id` names a removed object.

Trigger: the newest archive object is corrupt, so `pennon restore` fails. The operator removes the
object and repeats the restore. The voters are killed after its takeover, and two are forced.
Broken promise: catalog-operations (Forcing admission): the leader finishes an interrupted restore.
Every request, `restore` included, gets `Unavailable` instead.
Cause: `recover_state` in forced_recovery.rs loads the `earlier_object_id` that was recorded at the
cluster's creation, whereas `restore` lists the archive in `find_earlier_object_id`.
`--control` restarts all three voters, and forces none.
"""

import sys
import time

from support.deployment import Deployment, create_s3_client, poll_until
from support.exit_status import FAILURE_EXIT_STATUS
from support.takeover import interrupt_restore_after_takeover

with Deployment(3, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    table = cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    table.append([{"id": 2}])
    cluster.require_command("archive")
    cluster.recreate_cluster()
    store = create_s3_client(cluster.store)
    objects = store.list_objects_v2(Bucket="pennon", Prefix="_pennon/archive/")["Contents"]
    newest_key = max(item["Key"] for item in objects)
    store.put_object(Bucket="pennon", Key=newest_key, Body=bytes(100))
    assert cluster.run_command("restore")[0] == 1
    store.delete_object(Bucket="pennon", Key=newest_key)
    interrupt_restore_after_takeover(cluster)
    cluster.start(*cluster.voters[:2])
    time.sleep(3)
    if "--control" not in sys.argv:
        cluster.force_admission(*cluster.voters[:2])
        time.sleep(3)
    cluster.start(cluster.voters[2])
    is_restored = poll_until(lambda: cluster.run_command("restore", timeout_s=20)[0] == 0, 40)
    is_correct = is_restored and cluster.connect().list_tables() == ["t"]
    print(f"{is_restored=}", *(cluster.read_log(it)[-300:] for it in cluster.voters), sep="\n")
sys.exit(0 if is_correct else FAILURE_EXIT_STATUS)
