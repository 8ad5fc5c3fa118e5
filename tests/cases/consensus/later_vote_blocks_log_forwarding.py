"""As `longer_log_blocks_election`, but the lagging voter has lost a campaign, because one of its
supporters was killed. Its vote now refuses the entries that it lacks, so commits stop until the
partition ends. With --control the other two running voters reach each other.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish
from support.network import OPEN, RESET

with start_fault_cluster(voter_count=5) as cluster:
    table = cluster.api.connect(write_timeout_s=25).create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    current_voter, candidate, *supporters = [it for it in cluster.voters if it is not leader]
    cluster.cut([leader, current_voter], [candidate, *supporters], state=RESET)
    cluster.cut(supporters, supporters, state=RESET)
    time.sleep(0.3)
    # The candidate wins its pre-vote, and is still syncing its own vote when the supporter is killed.
    cluster.set_sync_latency([candidate], 60_000)
    time.sleep(2)
    cluster.kill(leader, supporters[0])
    cluster.set_sync_latency([candidate], 0)
    cluster.cut([current_voter], cluster.voters if IS_CONTROL else [candidate], state=OPEN)
    outcome, duration_s = attempt(lambda: table.append([{"id": 1}]).version)
finish(outcome == 2, "the write lands as version 2", f"{outcome!r} after {duration_s:.1f} s")
