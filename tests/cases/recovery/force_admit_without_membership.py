"""`force-admit` exits with 0 and has no effect if no voter has a log.

Trigger: every voter restarts with a truncated `snapshot-N`, and the operator forces each one.
Broken promise: O14 (a failed command exits 1) and catalog-operations (Disk faults: "a corrupt
majority waits for `force-admit`"). The command must admit the voters or report a failure.
Cause: `Evidence::decide` in pennon-raft/src/admission/rule.rs returns `decide_creation` before it
reads `is_forced` if no report has a log id, and the `FORCE_ADMISSION` handler in
pennon-catalog/src/node.rs only sets a flag and answers with success.
`--control` keeps one voter's snapshot intact.
"""

import glob
import os
import sys
import time

from support.deployment import Deployment, poll_until
from support.exit_status import FAILURE_EXIT_STATUS


def list_snapshots(voter):
    return glob.glob(f"{voter.config['data_dir']}/snapshot-*")


with Deployment(3, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    while not all(map(list_snapshots, cluster.voters)):
        table.append([{"id": os.urandom(500).hex()} for _ in range(200)])
    time.sleep(1)
    cluster.require_command("archive")
    cluster.stop(*cluster.voters)
    is_control = "--control" in sys.argv
    for voter in cluster.voters[1:] if is_control else cluster.voters:
        os.truncate(*list_snapshots(voter), 99_999)
    cluster.start(*cluster.voters)
    time.sleep(5)
    results = [
        cluster.run_command("membership", "force-admit", voter.id, "--accept-data-loss")
        for voter in cluster.voters
    ]
    print("force-admit:", results)
    if not is_control and all(status == 1 for status, _ in results):
        is_correct = all("pennon restore" in output for _, output in results)
    else:
        is_correct = all(cluster.is_ready(voter, 30) for voter in cluster.voters) and poll_until(
            lambda: cluster.connect().list_tables() == ["t"]
        )
    print(cluster.run_command("status")[1])
sys.exit(0 if is_correct else FAILURE_EXIT_STATUS)
