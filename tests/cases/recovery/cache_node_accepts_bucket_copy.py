"""A cache node is added whose store is a copy of the cluster's bucket, such as a staging copy or a
replica. It becomes ready, and acknowledges commits whose files are only in the copy, so they are
lost with that node. With --control the node has the cluster's bucket.
"""

import signal
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

TABLE_COUNT = 8

with Deployment(cache_count=2, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("first", [{"id": 0}], primary_key="id")
    copied_store, added_node = cluster.copy_bucket(), cluster.add_cache_node(103)
    cluster.update_peers(added_node)
    cluster.start(added_node, store=cluster.store if IS_CONTROL else copied_store)
    if not cluster.is_ready(added_node, 30):
        finish(True, "the node refuses the copy", cluster.read_log(added_node)[-300:])
    time.sleep(3)

    database = cluster.connect()
    for index in range(TABLE_COUNT):
        database.create_table(f"table{index}", [{"id": 0}], primary_key="id").append([{"id": 1}])

    # The operator corrects the setting. The restart also empties the caches.
    cluster.stop(*cluster.caches, signal_number=signal.SIGTERM)
    cluster.start(*cluster.caches)
    cluster.require_ready()
    database = cluster.connect(read_timeout_s=3)
    results = [
        attempt(lambda: database.open_table(f"table{index}").get(keys=[0, 1]).num_rows)[0]
        for index in range(TABLE_COUNT)
    ]
    failures = [result for result in results if result != 2]
    finish(
        not failures,
        "the node refuses the copy, or every acknowledged row is readable",
        f"the node became ready, and {len(failures)} of {TABLE_COUNT} tables are unreadable: {failures[:1]!r}",
    )
