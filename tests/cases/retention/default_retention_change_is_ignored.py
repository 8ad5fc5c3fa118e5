"""The operator raises `default_retention_s` and restarts the voters. A table that never set a
retention still expires its versions, and can no longer be undropped, after the earlier value, and
cleanup deletes its files. No command shows a table's retention. With --control the cluster has the
higher value from the start.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

settings = {
    "default_retention_s": 3600 if IS_CONTROL else 2,
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    for name in ["edited", "dropped"]:
        cluster.connect().create_table(name, [{"id": 0, "text": "first"}], primary_key="id")
    cluster.stop(*cluster.voters)
    cluster.start(*cluster.voters, default_retention_s=3600)
    cluster.require_ready()
    time.sleep(1)
    database = cluster.connect()
    table = database.open_table("edited")
    table.upsert([{"id": 0, "text": "second"}])
    table.upsert([{"id": 0, "text": "third"}])
    database.drop_table("dropped")
    time.sleep(12)
    versions = [info.version for info in table.list_versions()]
    undrop_error, _ = attempt(lambda: database.undrop_table("dropped"))
    finish(
        2 in versions and undrop_error is None,
        "with default_retention_s=3600, version 2 is retained and the undrop works after 12 s",
        f"retained versions {versions}; undrop: {undrop_error!r}",
    )
