"""The operator lowers `default_retention_s`, and later raises it above its first value. A table
from before both changes, which never set a retention, still expires its versions after the first
value.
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
    for retention_s in [3 if IS_CONTROL else 2, 3600]:
        cluster.stop(*cluster.voters)
        cluster.start(*cluster.voters, default_retention_s=retention_s)
        cluster.require_ready()
        time.sleep(1)
    table = cluster.connect().open_table("t")
    table.upsert([{"id": 0, "text": "second"}])
    table.upsert([{"id": 0, "text": "third"}])
    time.sleep(10)
    versions = [info.version for info in table.list_versions()]
    finish(2 in versions, "version 2 is retained for 3600 s", f"after 10 s: versions {versions}")
