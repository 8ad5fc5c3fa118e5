# load: timed
"""Of three voters, the successor of a leadership transfer has an fsync latency of 2 s, and is killed while
it syncs its vote. The other two have fast disks and all their links, yet commits stop for 6 s (three times
that latency, up to 15 s). Before 13a5406 they resumed after 0.4 s.

Broken promises: commits resume within 2 s (guarantees.md), and with a slow disk "commits wait for the
fastest majority" (catalog-operations.md).

Cause: `ElectionDelay::record_transfer` blocks every pre-vote, the old leader's included, and only a step of
an election ends it. Nothing checks that the successor still answers.

With --control its disk is fast.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish
from support.network import require_condition

with start_fault_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=40).create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    successor, follower = [voter for voter in cluster.voters if voter is not leader]
    cluster.set_sync_latency([successor], 0 if IS_CONTROL else 2000)
    table.append([{"id": 1}])
    time.sleep(2.5)
    cluster.cut([leader, follower], cluster.caches)
    require_condition(
        lambda: "transferring the leadership" in cluster.read_log(leader), "a transfer starts"
    )
    time.sleep(0.2)
    cluster.kill(successor)
    cluster.heal()
    outcome, duration_s = attempt(lambda: table.append([{"id": 2}]).version)
finish(
    outcome == 3 and duration_s < 4,
    "the write lands within about 2 s",
    f"{outcome!r} after {duration_s:.1f} s",
)
