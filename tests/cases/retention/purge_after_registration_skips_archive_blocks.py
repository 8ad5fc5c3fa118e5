"""A table is deregistered and registered again. Another table keeps the archive objects with its earlier
commits, while cleanup deletes those with its earlier metadata. A purge then leaves the deleted key there.

With --control the table stays in the catalog.
"""

from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.purges import SearchableDeployment, create_secret, find_objects

settings = {"transaction_lifetime_s": 2, "cleanup_interval_ms": 100, "archive_interval_ms": 5000}
with SearchableDeployment(voter_count=1, cache_count=1, catalog=settings) as deployment:
    database, secret = deployment.connect(), create_secret()
    table = database.create_table("t", [{"id": "kept"}], primary_key="id", retention_s=1)
    deployment.require_command("archive")
    creation_key = min(key for key in find_objects(deployment.store, "") if "/archive/" in key)
    other_table = database.create_table("other", [{"id": -1}])
    busy_table = database.create_table("busy", [{"id": -1}], retention_s=1)
    deployment.require_command("archive")
    table.append([{"id": secret}])
    other_table.append([{"id": 0}])
    table.delete(keys=[secret])
    deployment.require_command("archive")
    location = table.describe().location
    if not IS_CONTROL:
        deployment.post("table/t/deregister").raise_for_status()
    # Cleanup keeps the objects from the last directory on, which every 64th has.
    for index in range(70):
        busy_table.append([{"id": index}])
        deployment.require_command("archive")
    is_deleted = poll_until(lambda: creation_key not in find_objects(deployment.store, ""), 25)
    (table if IS_CONTROL else database.register_table("t", location)).purge()
    copies = deployment.find_copies(secret)
finish(not copies, "no copy of the key", f"{copies}; the metadata was deleted: {bool(is_deleted)}")
