"""A Delete of a whole fragment is prepared at a version that `pennon restore` loses, and is committed
through a new handle. It removes the rows that got the same version number and fragment id after the
restore. With --control the version is archived, so that it is not lost.
"""

import lance
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}])
    cluster.require_command("archive")
    version = table.append([{"id": 10}]).version
    transaction = lance.Transaction(version, lance.LanceOperation.Delete([], [1], "id = 10"))
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    table.append([{"id": 20}])
    attempt(lambda: table.commit(transaction))
    keys = table.snapshot().to_lance().to_table()["id"].to_pylist()
    finish(20 in keys, "key 20, which was appended after the restore, is live", keys)
