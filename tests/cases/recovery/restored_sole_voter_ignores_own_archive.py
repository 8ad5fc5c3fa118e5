"""A restored sole voter whose log lacks the restore takes its own archive for another cluster's.

Trigger: a sole voter is restored, commits and archives. Its disk is then rolled back to before the restore.
Broken promise: catalog-operations.md, Disk faults (a sole voter whose log lacks archived changes exits before
its first commit). It serves an empty catalog and commits, and its next archive object hides every table from `restore`.
Cause: `is_own_object` (sole_voter.rs) needs `owned_since_ms == created_at_ms`, which is false after a restore,
or a common table id, and the log has no table.
`--control` leaves the restore out: the same rollback of a cluster that was never restored is detected.
"""

import os
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

with Deployment(1, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    [voter] = cluster.voters
    if not IS_CONTROL:
        cluster.connect().create_table("first", [{"id": 1}], primary_key="id")
        cluster.require_command("archive")
        cluster.recreate_cluster()
    cluster.back_up_disk(voter)
    if not IS_CONTROL:
        cluster.require_command("restore")
    cluster.connect().create_table("archived", [{"id": 2}], primary_key="id")
    cluster.require_command("archive")
    cluster.stop(voter, *cluster.caches)
    cluster.roll_back_disk(voter)
    cluster.start(voter, *cluster.caches)
    assert poll_until(lambda: voter.process.poll() or cluster.is_ready(cluster.caches[0], 1))
    time.sleep(4)
    print(
        "exit status:",
        voter.process.poll(),
        "tables:",
        attempt(lambda: cluster.connect().list_tables())[0],
    )
    result, _ = attempt(
        lambda: cluster.connect(write_timeout_s=5).create_table("later", [{"id": 3}])
    )
    print(f"create: {result!r}, exit status: {voter.process.poll()}")
    if not isinstance(result, Exception):
        cluster.require_command("archive")
    cluster.recreate_cluster()
    output = cluster.require_command("restore")
    table, _ = attempt(lambda: cluster.connect().open_table("archived"))
finish(not isinstance(table, Exception), "a restore returns table archived", output)
