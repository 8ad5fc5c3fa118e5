"""After `force-admit` has lost a version, the cache node is restarted as docs/catalog-operations.md
says, and a new commit uses the number again. A Lance scan of the latest version returns the lost
rows, and `get` the new ones. --control has no disk tier.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1, cache={"disk_bytes": 0 if IS_CONTROL else 256 << 20}) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "text": "first"}], primary_key="id")
    survivor = cluster.stop_follower()
    table.upsert([{"id": 0, "text": "before the recovery"}])
    table.snapshot().to_lance().to_table()
    time.sleep(3)
    cluster.recover_from_lost_majority(survivor)

    table = cluster.connect().open_table("t")
    table.upsert([{"id": 0, "text": "after the recovery"}])
    snapshot = table.snapshot()
    rows, scanned_rows = (
        snapshot.get(keys=[0]).to_pylist(),
        snapshot.to_lance().to_table().to_pylist(),
    )
    finish(
        rows == scanned_rows,
        f"a scan of version {snapshot.version} returns {rows}, as get does",
        scanned_rows,
    )
