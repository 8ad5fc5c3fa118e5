"""A restore loses the end of a time to live, and the restored cluster deletes rows under it.

Trigger: `set_ttl(None)` returns, and every catalog disk is lost before the next archive. With
--control the catalog is archived first.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

SETTINGS, TTL_S = {"ownership_lease_ms": 2000, "archive_interval_ms": 600_000}, 10

with Deployment(1, 1, SETTINGS, latency_ms=(0, 0)) as cluster:
    started_at = time.time()
    table = cluster.connect().create_table("t", [{"id": 1, "at": started_at}], primary_key="id")
    table.set_ttl("at", TTL_S)
    cluster.require_command("archive")
    table.set_ttl(None)
    assert table.get([1]).num_rows == 1
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    table.get([1])
    time.sleep(max(0, started_at + TTL_S - time.time()) + 4)
    row_count = table.get([1]).num_rows
finish(row_count == 1, "1 row", row_count)
