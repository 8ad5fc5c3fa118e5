"""A restored sole voter misses its rollback if the archive has none of the table ids in its log.

Trigger: a sole voter is restored, and its disk is backed up afterwards. Its table is deregistered (`--empty`:
the restore had only a namespace). It archives a new table in 70 objects,
which include a directory and take 12 minutes by default. Its disk is then rolled back.
Broken promises: catalog-operations.md, Disk faults (the voter exits before its first commit); O2. It commits, and
its next archive object hides the archived table from `restore`. It also reuses that table's id (R5).
`--control` leaves the restore out.
"""

import os
import sys

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

with Deployment(1, 1, {"ownership_lease_ms": 3000}, latency_ms=(1, 3)) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    [voter] = cluster.voters
    assert cluster.post("namespace/n/create").ok
    if "--empty" not in sys.argv:
        cluster.connect().create_table("first", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    cluster.stop(voter)
    cluster.back_up_disk(voter)
    cluster.start(voter)
    cluster.require_ready()
    if "--empty" not in sys.argv:
        assert poll_until(lambda: cluster.post("table/first/deregister").ok)
    table = cluster.connect().create_table("archived", [{"text": "archived"}])
    snapshot = table.snapshot()
    for _ in range(70):
        table.append([{"text": "archived"}])
        cluster.require_command("archive")
    cluster.stop(voter, *cluster.caches)
    cluster.roll_back_disk(voter)
    cluster.start(voter, *cluster.caches)
    if poll_until(voter.process.poll, 6):
        line = cluster.read_log(voter).splitlines()[-1]
        finish("archive" in line, "the voter exits", line)
    cluster.require_ready()
    cluster.connect().create_table("later", [{"text": "later"}])
    rows = poll_until(lambda: snapshot.take([0]).to_pylist(), 3)
    cluster.require_command("archive")
    cluster.recreate_cluster()
    print(cluster.run_command("restore"))
    result, _ = attempt(lambda: cluster.connect().open_table("archived"))
finish(
    False,
    "the voter exits",
    f"it commits, the snapshot of table archived reads {rows}, and a restore gives {result!r}",
)
