"""The disks of all three voters are rolled back, and the cluster starts again. Until its first archive, the
leader acknowledges commits under version numbers that archived commits already have.

With --control the voters keep their disks.
"""

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 3_600_000}

with Deployment(3, 1, SETTINGS, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}])
    cluster.require_command("archive")
    cluster.stop(*cluster.voters)
    for voter in cluster.voters:
        cluster.back_up_disk(voter)
    cluster.start(*cluster.voters)
    cluster.require_ready()
    archived_version = cluster.connect().open_table("t").append([{"id": 2}]).version
    cluster.require_command("archive")
    cluster.stop(*cluster.caches, *cluster.voters)
    for voter in [] if IS_CONTROL else cluster.voters:
        cluster.roll_back_disk(voter)
    cluster.start(*cluster.voters, *cluster.caches)
    results = []

    def append_row():
        table = cluster.connect(read_timeout_s=2, write_timeout_s=10).open_table("t")
        return table.append([{"id": 3}]).version

    def has_outcome():
        results.append(attempt(append_row)[0])
        has_exited = any(voter.process.poll() for voter in cluster.voters)
        return isinstance(results[-1], int) or has_exited

    assert poll_until(has_outcome, 90), results[-1]
    version = results[-1] if isinstance(results[-1], int) else None
finish(
    version is None or version > archived_version,
    f"a voter's exit, or a version above {archived_version}",
    version,
)
