"""A connection's Lance session has read a version that `force-admit` loses, and the table keeps its id.
A later `to_lance()` of the same connection must show the rows and the deletions of the new history.
"""

import time

from support.deployment import Deployment
from support.harness import finish

with Deployment(cache_count=1, catalog={"archive_interval_ms": 600_000}) as cluster:
    (cache_node,) = cluster.caches
    table = cluster.connect().create_table("t", [{"id": 0}, {"id": 1}], primary_key="id")
    survivor = cluster.stop_follower()
    rolled_back = next(node for node in cluster.voters if node is not survivor)
    cluster.back_up_disk(rolled_back)
    table.delete(keys=[0])
    lost_dataset = table.snapshot().to_lance()
    lost_dataset.to_table()
    lost_session = lost_dataset.session()
    del lost_dataset
    cluster.stop(*cluster.voters)
    cluster.roll_back_disk(rolled_back)
    cluster.start(survivor, rolled_back)
    time.sleep(3)
    cluster.force_admission(rolled_back, survivor, trust_disks=True)
    cluster.stop(cache_node)
    cluster.start(cache_node)
    cluster.require_ready(cache_node)
    table.delete(keys=[1])
    dataset = table.snapshot().to_lance()
    result = (dataset.to_table()["id"].to_pylist(), dataset.session().is_same_as(lost_session))
    finish(result == ([0], False), "key 0 alone, in a new session", result)
