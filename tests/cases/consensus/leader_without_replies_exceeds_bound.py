"""The followers' replies to the leader are dropped, while its requests reach them. Each sync takes 60 ms.
Commits stop for over 2 s.

Broken: A1. Cause: the followers hear the leader until it stops sending, about 1.1 s after the cut, and only
then start their 690 ms. --control drops both directions.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

with start_fault_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    cluster.set_sync_latency(cluster.voters, 60)
    table.append([{"id": 1}])
    time.sleep(2)
    leader = cluster.get_leader()
    followers = [node for node in cluster.voters if node is not leader]
    cluster.cut(followers, [leader], is_one_way=not IS_CONTROL)
    result, duration_s = attempt(lambda: table.append([{"id": 2}]))
    assert not isinstance(result, Exception), result
finish(duration_s <= 2, "a commit within 2 s", f"{duration_s:.2f} s")
