"""A second forced admission from the same disk backup assigns the table ids of the first.

Trigger: the voters are forced from a backup that is behind the archive. They acknowledge a commit,
lose their disks before the next archive object, and are forced from the same backup.
Broken promise: R5 and catalog-operations (Forcing admission): every table has a new id. A snapshot
of the lost version reads the rows of a later commit.
Cause: `replace_state` in forced_recovery.rs derives the ids from the archive's `metadata_version`
alone, and the leader serves before it has archived them.
`--control` archives before the second loss.
"""

import sys

from support.deployment import Deployment
from support.exit_status import FAILURE_EXIT_STATUS

import pennon


def recover_from_backup(cluster, voter):
    cluster.stop(*cluster.voters)
    cluster.roll_back_disk(voter)
    cluster.recover_from_lost_majority(voter)


with Deployment(3, 1, {"archive_interval_ms": 600_000}, latency_ms=(1, 3)) as cluster:
    table = cluster.connect().create_table("t", [{"id": 1, "text": "a"}], primary_key="id")
    voter = cluster.stop_follower()
    cluster.back_up_disk(voter)
    cluster.start(voter)
    table.append([{"id": 2, "text": "b"}])
    cluster.require_command("archive")
    recover_from_backup(cluster, voter)
    table = cluster.connect().open_table("t")
    table.append([{"id": 3, "text": "lost"}])
    snapshot = table.snapshot()
    if "--control" in sys.argv:
        cluster.require_command("archive")
    recover_from_backup(cluster, voter)
    version = cluster.connect().open_table("t").upsert([{"id": 3, "text": "later"}]).version
    try:
        rows = snapshot.get([3]).to_pylist()
    except pennon.PennonError as error:
        rows = None
        print(error)
    print(f"{snapshot.version=} {version=} {rows=}")
sys.exit(FAILURE_EXIT_STATUS if rows == [{"id": 3, "text": "later"}] else 0)
