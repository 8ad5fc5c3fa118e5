"""A deregistration writes its tags and fails, the catalog is restored, and a tag is
deleted through Pennon. The restore lost `bucket_tags`, so that tag file counts as a fork: export,
cleanup and deregistration stop. With --control there is no restore.
"""

from support.harness import IS_CONTROL, finish
from support.registered_tags import fail_deregistration, start_proxied_cluster

with start_proxied_cluster() as (cluster, proxy):
    fail_deregistration(cluster, proxy)
    if not IS_CONTROL:
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    cluster.post("table/t/tags/delete", {"tag": "new"}).raise_for_status()
    response = cluster.post("table/t/deregister")
    finish(response.ok, "a deregistration", response.text)
