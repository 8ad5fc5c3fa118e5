# expected-failure: strict
"""`pennon restore` loses the creation of a table. Its directory under tables/ is never deleted, and no
command lists it, although catalog.md says that the new cluster deletes "the files of the lost commits".
It only wastes space, and keeps rows that the operator cannot drop.

Promise: C5. Cause: cleanup/orphans.rs lists only the directories of tables that the catalog has.
--control archives the table, and drops it after the restore.
"""

import os

from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, finish

settings = {
    "transaction_lifetime_s": 2,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 2000,
    "orphan_age_s": 3,
    "default_retention_s": 2,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    database, s3 = cluster.connect(), create_s3_client(cluster.store)
    database.create_table("archived", [{"id": 0}])
    cluster.require_command("archive")
    table = database.create_table("lost", [{"value": os.urandom(2_000_000)}])
    prefix = f"{table.describe().location}/"
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.voters[0].config["archive_interval_ms"] = 200
    cluster.recreate_cluster()
    cluster.require_command("restore")
    database = cluster.connect()
    for name in database.list_tables():
        database.drop_table(name)

    def count_objects():
        return s3.list_objects_v2(Bucket="pennon", Prefix=prefix)["KeyCount"]

    poll_until(lambda: count_objects() == 0, 40)
    finish(count_objects() == 0, f"{prefix} is empty", f"it has {count_objects()} objects")
