"""One of five voters is paused, and then the leader is cut off from the cache nodes. Each step of the
transfer waits for the paused voter's timeout, so commits stop for 2.5 to 3 s, not 1 to 1.6 s.

One round that is about as fast as the fastest without a pause passes the case, so load does not fail it.
The simulation's `leader-transfer` checks the bound of 2 s. With --control no voter is paused.
"""

import signal
import time

from support.harness import IS_CONTROL, finish
from support.network import start_cluster

MAX_ROUND_COUNT = 8
MAX_ADDED_DELAY_S = 0.7

with start_cluster(voter_count=5) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])

    def measure_outage_s(paused_count: int) -> float:
        leader = cluster.get_leader()
        paused_voters = [voter for voter in cluster.voters if voter is not leader][:paused_count]
        cluster.send_signal(signal.SIGSTOP, *paused_voters)
        table.append([{"id": 1}])
        cluster.cut([leader], cluster.caches)
        started_at = time.monotonic()
        table.append([{"id": 2}])
        outage_s = time.monotonic() - started_at
        cluster.heal()
        cluster.send_signal(signal.SIGCONT, *paused_voters)
        time.sleep(2)
        return round(outage_s, 2)

    baselines_s, outages_s = [], []
    for _ in range(MAX_ROUND_COUNT):
        baselines_s.append(measure_outage_s(0))
        outages_s.append(measure_outage_s(0 if IS_CONTROL else 1))
        if has_passed := min(outages_s) <= max(2, min(baselines_s) + MAX_ADDED_DELAY_S):
            break
finish(
    has_passed,
    "a paused voter does not delay the transfer",
    f"{outages_s} s with the pause, and {baselines_s} s without",
)
