"""Placement changes after a sole voter's start hide that its log lacks an archived table.

Trigger: the disk is rolled back to before the creation of an archived table. The voter starts while the store
is paused for a few seconds, and one of two cache nodes is down.
Broken promises: catalog-operations.md, Disk faults (the voter exits before its first commit); R5. The next table
gets the lost table's id, so a snapshot of the lost table reads its rows.
Cause: `is_archive_ahead` (sole_voter.rs) compares `metadata_version` with the current state, which changes that need no
lease have advanced since the start. Unlike `find_newer_object_id`, it accepts an object id above `reserved_object_id`.
`--control` does not pause the store.
"""

import os
import signal
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

with Deployment(1, 2, latency_ms=(1, 3)) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    [voter], database = cluster.voters, cluster.connect()
    for index in range(20):
        database.create_table(f"t{index}", [{"id": 1}], primary_key="id")
    cluster.require_command("archive")
    cluster.back_up_disk(voter)
    table = database.create_table("archived", [{"id": 1, "text": "archived"}], primary_key="id")
    snapshot = table.snapshot()
    cluster.require_command("archive")
    cluster.stop(voter, cluster.caches[1])
    cluster.roll_back_disk(voter)
    if not IS_CONTROL:
        cluster.simulator.process.send_signal(signal.SIGSTOP)
    cluster.start(voter)
    time.sleep(float(os.environ.get("PAUSE_S", 8)))
    cluster.simulator.process.send_signal(signal.SIGCONT)
    cluster.stop(*cluster.caches)
    cluster.start(*cluster.caches)
    if poll_until(voter.process.poll, 5):
        line = cluster.read_log(voter).splitlines()[-1]
        finish("archive" in line, "the voter exits", line)
    cluster.require_ready()
    cluster.connect().create_table("later", [{"id": 1, "text": "later"}], primary_key="id")
    print(repr(attempt(lambda: cluster.connect().open_table("archived"))[0]))
    rows = poll_until(lambda: snapshot.get([1]).to_pylist(), 5)
finish(False, "the voter exits", f"it commits, and the snapshot of table archived reads {rows}")
