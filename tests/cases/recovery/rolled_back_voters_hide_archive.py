"""Every voter's disk is rolled back, and the cluster starts again. It must not write to the archive,
where its next object would hide the later table from `restore`.

One voter is stopped with SIGTERM before its table is archived, and three are killed afterwards.
"""

import signal

from support.deployment import Deployment, poll_until
from support.harness import finish

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 3_600_000}


def restore_after_rollback(voter_count):
    with Deployment(voter_count, 1, SETTINGS, latency_ms=(1, 3)) as cluster:
        cluster.connect().create_table("first", [{"id": 1}])
        cluster.require_command("archive")
        cluster.stop(*cluster.voters)
        for voter in cluster.voters:
            cluster.back_up_disk(voter)
        cluster.start(*cluster.voters)
        cluster.require_ready()
        cluster.connect().create_table("later", [{"id": 2}])
        if voter_count > 1:
            cluster.require_command("archive")
        cluster.stop(*cluster.caches)
        signal_number = signal.SIGKILL if voter_count > 1 else signal.SIGTERM
        cluster.stop(*cluster.voters, signal_number=signal_number)
        for voter in cluster.voters:
            cluster.roll_back_disk(voter)
        cluster.start(*cluster.voters, archive_interval_ms=200)
        has_exited = poll_until(lambda: any(it.process.poll() for it in cluster.voters), 15)
        cluster.recreate_cluster()
        cluster.require_command("restore")
        return bool(has_exited), sorted(cluster.connect().list_tables())


expected = [(True, ["first", "later"])] * 2
actual = [restore_after_rollback(1), restore_after_rollback(3)]
finish(actual == expected, expected, actual)
