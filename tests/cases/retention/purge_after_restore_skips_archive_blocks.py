"""A restore gives a table another id, and cleanup deletes the archive objects that had the location of the
earlier one. A purge then leaves the deleted keys in the blocks of that id, which another table's
retention keeps.

The case writes under the first id and under a second one, and checks the other table after a last
restore. With --control there is no restore before the purge.
"""

from support.deployment import create_s3_client, poll_until
from support.harness import IS_CONTROL, finish
from support.purges import SearchableDeployment, create_secret


def list_archive_keys():
    client = create_s3_client(deployment.store)
    entries = client.list_objects_v2(Bucket="pennon", Prefix="_pennon/archive/")["Contents"]
    return [entry["Key"] for entry in entries]


def restore_cluster():
    deployment.recreate_cluster()
    deployment.require_command("restore")
    return [deployment.connect().open_table(name) for name in ["t", "other"]]


settings = {"transaction_lifetime_s": 3, "cleanup_interval_ms": 200, "archive_interval_ms": 2000}
with SearchableDeployment(voter_count=1, cache_count=1, catalog=settings) as deployment:
    database, secret, other_keys = deployment.connect(), create_secret(), {}
    table = database.create_table("t", [{"id": "kept"}], primary_key="id", retention_s=5)
    deployment.require_command("archive")
    [creation_key, *_] = list_archive_keys()
    other_table = database.create_table("other", [{"id": "first"}], primary_key="id")
    for index in range(2):
        deployment.require_command("archive")
        table.append([{"id": f"{secret}-{index}"}])
        other_keys[other_table.append([{"id": f"other-{index}"}]).version] = f"other-{index}"
        table.delete(keys=[f"{secret}-{index}"])
        deployment.require_command("archive")
        if not IS_CONTROL:
            table, other_table = restore_cluster()
    assert IS_CONTROL or poll_until(lambda: creation_key not in list_archive_keys())
    table.purge()
    copies = deployment.find_copies(secret)
    _, other_table = restore_cluster()
    for version, key in other_keys.items():
        assert other_table.snapshot(version).get(keys=[key]).num_rows == 1
finish(not copies, "no object or file holds the deleted keys", copies)
