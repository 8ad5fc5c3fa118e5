"""A forced admission with intact disks loses the keys and namespaces from before a restore.

Trigger: the new cluster gets an API key and a namespace. `pennon restore` fences a running earlier
cluster, which archives its last commit. The voters are killed in the restore's wait, and two
restart with their disks and get `force-admit --trust-disks`.
Broken promise: O7 (`force-admit` loses nothing if the node has the disk that it stopped with).
Cause: `find_newer_object_id` in forced_recovery.rs takes the earlier cluster's last object for an
archive that is ahead of this log, so `replace_state` discards the state instead of merging into it.
`--control` restarts all three voters, and forces none.
"""

from support.deployment import Deployment
from support.restore_with_keys import SETTINGS, check_forced_restore_keeps_keys

with Deployment(1, 1, SETTINGS, latency_ms=(1, 3)) as earlier_cluster:
    table = earlier_cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    earlier_cluster.require_command("archive")
    table.append([{"id": 2}])
    with Deployment(3, 1, SETTINGS, store=earlier_cluster.store) as cluster:
        check_forced_restore_keeps_keys(cluster)
