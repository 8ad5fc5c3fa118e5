"""A voter whose disk was rolled back completes an intact majority for `force-admit`. Nothing shows
that an unarchived commit is lost, so the table keeps its id, and a snapshot of the lost version
deletes a later row. With --control that disk is emptied.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1, catalog={"archive_interval_ms": 600_000}) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    survivor, rolled_back = cluster.stop_follower(), cluster.get_leader()
    cluster.back_up_disk(rolled_back)
    row_ids, snapshot = table.append([{"id": 10}]).row_ids, table.snapshot()
    cluster.stop(*cluster.voters)
    cluster.wipe(rolled_back)
    if not IS_CONTROL:
        cluster.roll_back_disk(rolled_back)
    cluster.start(survivor, rolled_back)
    time.sleep(3)
    cluster.force_admission(survivor, rolled_back)
    cluster.stop(*cluster.caches)
    cluster.start(*cluster.caches)
    cluster.require_ready(survivor, rolled_back, *cluster.caches)

    table = cluster.connect().open_table("t")
    table.append([{"id": 20}])
    attempt(lambda: snapshot.delete(row_ids=row_ids))
    keys = table.get(keys=[0, 20])["id"].to_pylist()
    finish(keys == [0, 20], [0, 20], keys)
