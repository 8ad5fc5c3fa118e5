"""`force-admit` loses a commit that two running cache nodes have applied. They stay ready, and serve
the lost row as `latest`. One is paused until a new commit has reused the version number. The table
gets a new id if the other disks are emptied. It keeps its id if `--trust-disks` is wrongly given for
a rolled-back disk, and both nodes must then exit. With --control no commit is lost, and both must
keep running.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish


def restart_after_exit(cluster, node, must_exit):
    poll_until(lambda: node.process.poll() is not None, 30 if must_exit else 8)
    has_exited = node.process.poll() is not None
    if has_exited:
        assert "which the catalog lacks after a forced admission" in cluster.read_log(node)
        cluster.start(node)
    cluster.require_ready(node)
    return has_exited


def run_recovery(trust_disks):
    with Deployment(cache_count=2, catalog={"archive_interval_ms": 600_000}) as cluster:
        table = cluster.connect().create_table("t", [{"id": 0, "text": "first"}], primary_key="id")
        survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
        other_voters = [node for node in cluster.voters if node is not survivor]
        cluster.back_up_disk(other_voters[0])
        table.upsert([{"id": 0, "text": "before the recovery"}])
        running_node, paused_node = cluster.caches
        for node in cluster.caches:
            cluster.post("table/t/take", {"keys": [0]}, node=node).raise_for_status()
        cluster.stop(*cluster.voters)
        paused_node.process.send_signal(signal.SIGSTOP)
        if trust_disks:
            cluster.roll_back_disk(other_voters[0])
            cluster.start(survivor, other_voters[0])
        else:
            cluster.wipe(*other_voters)
            cluster.start(*cluster.voters)
        time.sleep(3)
        # Two voters are a quorum, and a third then follows their leader.
        cluster.force_admission(other_voters[0], survivor, trust_disks=trust_disks)

        must_exit = trust_disks and not IS_CONTROL
        exits = [restart_after_exit(cluster, running_node, must_exit)]
        table = cluster.connect().open_table("t")
        attempt(lambda: table.upsert([{"id": 0, "text": "after the recovery"}]))
        paused_node.process.send_signal(signal.SIGCONT)
        exits.append(restart_after_exit(cluster, paused_node, must_exit))
        replies = [
            cluster.post("table/t/take", {"keys": [0]}, node=node) for node in cluster.caches
        ]
        is_current = [b"after the recovery" in reply.content for reply in replies]
        is_correct = all(is_current) and exits == [must_exit] * 2
        return is_correct, f"{trust_disks=}: returned it: {is_current}; exited: {exits}"


with ThreadPoolExecutor(2) as pool:
    verdicts, descriptions = zip(*pool.map(run_recovery, [False, True]), strict=True)
finish(
    all(verdicts),
    "both cache nodes return the row of the new commit, and exit only if a kept table lost a commit",
    descriptions,
)
