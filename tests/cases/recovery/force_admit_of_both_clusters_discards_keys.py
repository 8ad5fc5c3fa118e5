"""A forced admission loses the keys from before a restore, if the fenced cluster was forced too.

Trigger: as in force_admit_discards_keys_from_before_restore, but the earlier cluster gets a forced
admission after the creation of the new one.
Cause: its metadata version then exceeds the new cluster's first table id, so `is_earlier_object`
does not recognize its last archive object. `--control` forces no voter of the new cluster.
"""

import time

from support.deployment import Deployment
from support.restore_with_keys import SETTINGS, check_forced_restore_keeps_keys

with Deployment(3, 1, SETTINGS, latency_ms=(1, 3)) as earlier_cluster:
    table = earlier_cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    earlier_cluster.require_command("archive")
    table.append([{"id": 2}])
    with Deployment(3, 1, SETTINGS, store=earlier_cluster.store) as cluster:
        earlier_cluster.stop(*earlier_cluster.voters)
        earlier_cluster.start(*earlier_cluster.voters[:2])
        time.sleep(3)
        earlier_cluster.force_admission(*earlier_cluster.voters[:2], trust_disks=True)
        earlier_cluster.require_ready(*earlier_cluster.voters[:2])
        check_forced_restore_keeps_keys(cluster)
