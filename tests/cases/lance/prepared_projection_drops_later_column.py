"""A Project is prepared at a version that `pennon restore` loses, and is committed through a new handle.
It drops a column that was added after the restore, in a version with the same number. The transaction
names no file and no fragment. With --control the version is archived, so that it is not lost.
"""

import lance
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "old": 0}])
    cluster.require_command("archive")
    dataset = table.snapshot().to_lance()
    dataset.drop_columns(["old"])
    operation = lance.LanceOperation.Project(dataset.lance_schema)
    transaction = lance.Transaction(dataset.version, operation)
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    table.snapshot().to_lance().add_columns({"extra": "id + 1"})
    attempt(lambda: table.commit(transaction))
    names = table.snapshot().schema.names
finish("extra" in names, "the column that was added after the restore exists", names)
