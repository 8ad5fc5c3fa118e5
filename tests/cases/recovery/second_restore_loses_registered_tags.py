"""As `restore_loses_registered_tags`, but a lease has paused compaction, so the deregistration's
freeze changes nothing that clients see, and the catalog is restored twice. With --control there is
no restore.
"""

from support.harness import IS_CONTROL, finish
from support.registered_tags import drop_and_list_tags, fail_deregistration, start_proxied_cluster


def pause_compaction():
    lease = {"kind": "compaction", "duration_s": 300}
    cluster.post("table/t/lease/acquire", lease).raise_for_status()
    cluster.require_command("archive")


with start_proxied_cluster() as (cluster, proxy):
    tags = fail_deregistration(cluster, proxy, pause_compaction)
    for _ in range(0 if IS_CONTROL else 2):
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    cluster.post("table/t/tags/delete", {"tag": "new"}).raise_for_status()
    actual, expected = drop_and_list_tags(cluster, tags), {"deleted": 1, "moved": 1}
    finish(actual == expected, expected, actual)
