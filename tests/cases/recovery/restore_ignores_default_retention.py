"""A cluster is created again with a higher `default_retention_s` and restored. Tables that never
set a retention keep the earlier cluster's default, so their replaced versions expire early, and
cleanup deletes their files. They get the new default only at the next change of the leader.

Promise of docs/configuration.md: `default_retention_s` is "how long a replaced version stays
readable, unless its table sets a retention. Raising it extends the other tables".

Cause: a leader logs `SetDefaultRetention` once, at its start (pennon-catalog/src/sequencer.rs),
when the new cluster has no table. `import_table` (state/import.rs) does not apply the default.

`--control` restarts the voter after the restore.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

settings = {
    "default_retention_s": 3,
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("t", [{"id": 0, "text": "first"}], primary_key="id")
    cluster.require_command("archive")
    cluster.voters[0].config["default_retention_s"] = 3600
    cluster.recreate_cluster()
    cluster.require_command("restore")
    if IS_CONTROL:
        cluster.stop(*cluster.voters)
        cluster.start(*cluster.voters)
        cluster.require_ready()
        time.sleep(1)
    table = cluster.connect().open_table("t")
    version = table.upsert([{"id": 0, "text": "second"}]).version
    table.upsert([{"id": 0, "text": "third"}])
    time.sleep(8)
    versions = [info.version for info in table.list_versions()]
    finish(
        version in versions, f"{version=} is retained for 3600 s", f"after 8 s: versions {versions}"
    )
