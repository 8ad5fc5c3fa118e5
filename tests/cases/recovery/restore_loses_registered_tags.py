"""A deregistration writes its tags and fails, the catalog is restored, and the table is dropped.
The final deletion must leave it as registered, but deletes the moved tag and the backup of the deleted one:
a restore loses `registered_tags` and `bucket_tags`, and the backup key holds the old table id.
With --control there is no restore.
"""

from support.harness import IS_CONTROL, finish
from support.registered_tags import drop_and_list_tags, fail_deregistration, start_proxied_cluster

with start_proxied_cluster() as (cluster, proxy):
    tags = fail_deregistration(cluster, proxy)
    if not IS_CONTROL:
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    actual = drop_and_list_tags(cluster, tags)
    expected = {"deleted": 1, "moved": 1}
    finish(actual == expected, expected, actual)
