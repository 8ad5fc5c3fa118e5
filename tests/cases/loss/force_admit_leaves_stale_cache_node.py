"""`force-admit` loses a commit that two running cache nodes have applied. They stay ready, and serve
the lost row as `latest`. One is paused until a new commit has reused the version number. With
--control no commit is lost, and both must keep running.
"""

import signal
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=2, catalog={"archive_interval_ms": 600_000}) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "text": "first"}], primary_key="id")
    survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
    table.upsert([{"id": 0, "text": "before the recovery"}])
    running_node, paused_node = cluster.caches
    for node in cluster.caches:
        cluster.post("table/t/take", {"keys": [0]}, node=node).raise_for_status()
    cluster.stop(*cluster.voters)
    cluster.wipe(*(node for node in cluster.voters if node is not survivor))
    paused_node.process.send_signal(signal.SIGSTOP)
    cluster.start(*cluster.voters)
    time.sleep(3)
    # Two voters are a quorum, and the third then follows their leader.
    for node in [next(node for node in cluster.voters if node is not survivor), survivor]:
        cluster.require_command("membership", "force-admit", node.id, "--accept-data-loss")

    def restart_after_exit(node):
        poll_until(lambda: node.process.poll() is not None, 5 if IS_CONTROL else 30)
        has_exited = node.process.poll() is not None
        if has_exited:
            assert "forced admission" in cluster.read_log(node)
            cluster.start(node)
        cluster.require_ready(node)
        return has_exited

    exits = [restart_after_exit(running_node)]
    table = cluster.connect().open_table("t")
    attempt(lambda: table.upsert([{"id": 0, "text": "after the recovery"}]))
    paused_node.process.send_signal(signal.SIGCONT)
    exits.append(restart_after_exit(paused_node))
    replies = [cluster.post("table/t/take", {"keys": [0]}, node=node) for node in cluster.caches]
    is_current = [b"after the recovery" in reply.content for reply in replies]
    finish(
        all(is_current) and not (IS_CONTROL and any(exits)),
        "both cache nodes return the row of the new commit",
        f"returned it: {is_current}; exited: {exits}",
    )
