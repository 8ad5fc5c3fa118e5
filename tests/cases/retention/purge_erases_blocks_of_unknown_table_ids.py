"""Two tables are restored twice, and cleanup deletes every archive object that had the locations of their
second ids. A purge of one must erase its keys from the blocks of that id, and keep the other table's.

With --control the purged table has no such key.
"""

import time

from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.purges import SearchableDeployment, create_secret, find_objects


def find_archive_objects(value):
    return {key for key in find_objects(deployment.store, value) if "/archive/" in key}


def restore_cluster():
    deployment.require_command("archive")
    deployment.recreate_cluster()
    deployment.require_command("restore")
    return [deployment.connect().open_table(name) for name in ["t", "other"]]


settings = {"transaction_lifetime_s": 3, "cleanup_interval_ms": 200, "archive_interval_ms": 2000}
with SearchableDeployment(voter_count=1, cache_count=1, catalog=settings) as deployment:
    secret = create_secret()
    for name in ["t", "other"]:
        deployment.connect().create_table(name, [{"id": "kept"}], "id", retention_s=15)
    table, other_table = restore_cluster()
    # These keys close each table's span, so that its later blocks need no earlier object.
    for each_table in [table, other_table]:
        each_table.append([{"id": create_secret() * 60} for _ in range(1000)])
    deployment.require_command("archive")
    # The retention and the cleanup delay.
    time.sleep(26)
    deployment.require_command("archive")
    table.append([{"id": "public" if IS_CONTROL else secret}])
    other_version = other_table.append([{"id": "other"}]).version
    table.delete(where="id != 'kept'")
    deployment.require_command("archive")
    locating_keys = find_archive_objects(other_table.describe().location)
    table, other_table = restore_cluster()
    # Earlier, this would have put the table's location into an object that is kept.
    deployment.require_command("retention", "other", 3600)
    old_versions = [it.version for it in other_table.list_versions() if it.version == other_version]
    is_unknown = poll_until(lambda: not locating_keys & find_archive_objects(""), 30)
    assert IS_CONTROL or find_archive_objects(secret)
    table.purge()
    copies = deployment.find_copies(secret)
    _, other_table = restore_cluster()
    row_count = sum(other_table.snapshot(it).get(keys=["other"]).num_rows for it in old_versions)
finish(
    not copies and row_count == len(old_versions),
    "no copy of the key, and the other table's old version is readable",
    f"copies: {copies}; rows: {row_count}; the second ids were unknown: {bool(is_unknown)}",
)
