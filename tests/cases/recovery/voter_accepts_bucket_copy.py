"""One of three voters restarts with a copy of the cluster's bucket as its store. It becomes ready,
and as the leader writes the archive to the copy. After the setting is corrected, `pennon archive`
succeeds but `restore` recovers nothing. With --control the voter has the cluster's bucket.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1, latency_ms=(0, 0)) as cluster:

    def restart_voter(node, **extra_config):
        cluster.stop(node)
        time.sleep(2)
        cluster.start(node, **extra_config)
        return cluster.is_ready(node, 30)

    table = cluster.connect().create_table("events", [{"id": 0}], primary_key="id")
    cluster.require_command("archive")
    copied_store, voter = cluster.copy_bucket(), cluster.voters[2]
    if not restart_voter(voter, store=cluster.store if IS_CONTROL else copied_store):
        finish(True, "the voter refuses the copy", cluster.read_log(voter)[-300:])
    while (leader := cluster.get_leader()) is not voter:
        assert restart_voter(leader)
    table.append([{"id": 1}])
    cluster.require_command("archive")

    assert restart_voter(voter)  # The operator corrects the setting.
    table.append([{"id": 2}])
    archive_status, output = cluster.run_command("archive")
    cluster.recreate_cluster()
    status, output = cluster.run_command("restore")
    row_count, _ = attempt(
        lambda: cluster.connect().open_table("events").get(keys=[0, 1, 2]).num_rows
    )
    finish(
        row_count == 3,
        "the voter refuses the copy, or the restore has 3 rows",
        f"the voter became ready; archive exited with {archive_status}; restore exited with {status}: {output}; get: {row_count!r}",
    )
