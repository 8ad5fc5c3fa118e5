"""The clocks of a cluster were once 10 minutes ahead, so its catalog time stays ahead. A table is
dropped, and the catalog is restored into a cluster with the right time. Another table of that name
is created and dropped. `pennon undrop` then brings back the earlier table, not the last one.

Promise: "undrop restores the table last dropped [...] under a name, also after a restore", and
docs/catalog.md, catalog time never goes back.

Cause: `DroppedTable::get_drop_order` (pennon-catalog/src/state/removal.rs) compares `dropped_at_ms`
first, and a restore imports the archive's times without raising the new cluster's clock to
`ArchivedCatalog::clock_ms`, as a forced admission does.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(1, 1, {"ownership_lease_ms": 2000}, latency_ms=(0, 0)) as cluster:

    def create_and_drop_table(text):
        database = cluster.connect()
        database.create_table("t", [{"id": 0, "text": text}], primary_key="id")
        database.drop_table("t")

    nodes = cluster.voters + cluster.caches
    for offset_s in [0 if IS_CONTROL else 600, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    create_and_drop_table("earlier")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    create_and_drop_table("last")
    cluster.require_command("undrop", "t")
    texts = cluster.connect().open_table("t").get(keys=[0])["text"].to_pylist()
    finish(texts == ["last"], ["last"], texts)
