"""A replaced voter never catches up if the running leader's snapshot file is missing.

Trigger: `snapshot-N` disappears from the leader's `data_dir`, and a follower starts with an empty disk.
Broken promise: O6 and catalog-operations (Disk faults). The follower reports "its log is behind", for
which the docs say to wait, and the leader logs nothing. A corrupt snapshot makes the leader exit instead.
Cause: `send_snapshot` in pennon-raft/src/snapshot/transfer.rs takes every `NotFound` for "a newer
snapshot has replaced this one", without comparing the name with `SnapshotStore::get_current`.
`--control` keeps the file.
"""

import glob
import os
import sys
import time

from support.deployment import Deployment
from support.exit_status import FAILURE_EXIT_STATUS


def list_snapshots(voter):
    return glob.glob(f"{voter.config['data_dir']}/snapshot-*")


with Deployment(3, 1, latency_ms=(1, 3)) as cluster:
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    while not all(map(list_snapshots, cluster.voters)):
        table.append([{"id": os.urandom(500).hex()} for _ in range(200)])
    time.sleep(1)
    leader, follower = cluster.get_leader(), cluster.stop_follower()
    log_offset = len(cluster.read_log(leader))
    if "--control" not in sys.argv:
        os.remove(*list_snapshots(leader))
    cluster.wipe(follower)
    cluster.start(follower)
    is_ready = cluster.is_ready(follower, 60)
    print(cluster.run_command("status")[1], cluster.read_log(leader)[log_offset:][-1500:], sep="\n")
sys.exit(0 if is_ready else FAILURE_EXIT_STATUS)
