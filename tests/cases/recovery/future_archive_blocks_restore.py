"""A replacement voter's clock is 10 minutes ahead during a `restore`. The operator corrects it,
creates the cluster again, and repeats the restore. It is refused until that time has come, with
advice to stop a cluster that does not run. With --control the clock is right.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=3, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("events", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    cluster.stop(*cluster.voters, *cluster.caches)
    cluster.wipe(*cluster.voters)
    cluster.start(
        cluster.voters[0],
        prefix=cluster.build_clock_prefix(0 if IS_CONTROL else 600),
        create_cluster=True,
    )
    cluster.start(*cluster.voters[1:], *cluster.caches)
    cluster.require_ready()
    print(
        "leader:",
        cluster.get_leader().id,
        "restore:",
        cluster.run_command("restore"),
        "archive:",
        cluster.run_command("archive"),
    )
    print(
        "append:",
        repr(
            attempt(
                lambda: cluster.connect(write_timeout_s=3).open_table("events").append([{"id": 1}])
            )[0]
        ),
    )

    cluster.recreate_cluster()
    status, output = cluster.run_command("restore")
    row_count, _ = attempt(lambda: cluster.connect().open_table("events").get(keys=[0]).num_rows)
    finish(
        row_count == 1,
        "with correct clocks, the restore recovers the row",
        f"restore exited with {status}: {output}; get: {row_count!r}",
    )
