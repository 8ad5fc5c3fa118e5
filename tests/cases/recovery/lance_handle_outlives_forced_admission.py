"""A pylance handle is at a version that `force-admit` loses. An append then gets the same version number
and fragment id, and the handle's delete of its own fragment removes that append. The table keeps its id,
because `--trust-disks` is wrongly given for a rolled-back disk. With --control no commit is lost.
"""

import time

import lance
import lance_namespace
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1, catalog={"archive_interval_ms": 600_000}) as cluster:
    (cache_node,) = cluster.caches
    table = cluster.connect().create_table("t", [{"id": 0}])
    survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
    rolled_back = next(node for node in cluster.voters if node is not survivor)
    cluster.back_up_disk(rolled_back)
    table.append([{"id": 10}])
    properties = {"uri": cache_node.url, "header.x-api-key": cluster.key}
    namespace = lance_namespace.connect("rest", properties)
    dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
    cluster.stop(*cluster.voters)
    cluster.roll_back_disk(rolled_back)
    cluster.start(survivor, rolled_back)
    time.sleep(3)
    cluster.force_admission(rolled_back, survivor, trust_disks=True)
    cluster.stop(cache_node)
    cluster.start(cache_node)
    cluster.require_ready(cache_node)
    table = cluster.connect().open_table("t")
    table.append([{"id": 20}])
    attempt(lambda: dataset.delete("id = 10"))
    keys = table.snapshot().to_lance().to_table()["id"].to_pylist()
    finish(20 in keys, "key 20, which was appended after the recovery, is live", keys)
