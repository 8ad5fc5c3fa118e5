"""Restarts a cluster in which a voter holds the vote of a candidate that was removed."""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish, wait_until
from support.network import OPEN, RESET


def check_restart_after_removal(elects_new_leader):
    """With `elects_new_leader`, the removal has the term of the failed campaign."""
    with start_fault_cluster(voter_count=5) as cluster:
        table = cluster.api.connect(write_timeout_s=20).create_table("t", [{"id": 0}])
        leader = cluster.get_leader()
        follower, supporter, restarted_voter, candidate = [
            voter for voter in cluster.voters if voter is not leader
        ]
        cluster.cut(cluster.voters, cluster.voters, state=RESET)
        time.sleep(1)
        # The candidate wins its pre-vote, and its disk stalls before it sends a vote request.
        cluster.set_sync_latency([candidate], 600_000)
        cluster.cut([candidate], [supporter, restarted_voter], state=OPEN)
        time.sleep(3)
        cluster.cut([candidate], [supporter], state=RESET)
        # After its restart, this voter saves the candidate's vote, as the highest that it finds.
        cluster.kill(restarted_voter)
        cluster.cut([restarted_voter], [follower, supporter, candidate], state=OPEN)
        log_length = len(cluster.read_log(restarted_voter))
        cluster.start(restarted_voter)
        assert wait_until(
            lambda: "no leader answers" in cluster.read_log(restarted_voter)[log_length:], 30
        )
        cluster.kill(restarted_voter, candidate)
        next_leader = follower if elects_new_leader else leader
        cluster.cut([next_leader], [leader, follower, supporter], state=OPEN)
        table.append([{"id": 1}])
        cluster.run_command("membership", "remove-voter", str(candidate.id))
        cluster.kill(leader, follower, supporter)
        cluster.heal()
        cluster.start(leader, follower, supporter, restarted_voter)
        if IS_CONTROL:
            cluster.set_sync_latency([candidate], 0)
            cluster.wipe(candidate)
            cluster.start(candidate)
        outcome, duration_s = attempt(lambda: table.append([{"id": 2}]).version)
        is_waiting = f"voters {{{candidate.id}}} do not answer" in cluster.read_log(leader)[-4000:]
    finish(
        outcome == 3,
        "the write lands as version 3",
        f"{outcome!r} after {duration_s:.1f} s; waiting for the removed voter: {is_waiting}",
    )
