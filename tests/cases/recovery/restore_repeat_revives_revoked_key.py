"""The nodes crash while `pennon restore` imports tables, and restart. The operator revokes a key,
and repeats the restore as docs/catalog.md says. The revoked key reads rows again. With --control
the first restore finishes before the crash.
"""

from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1) as cluster:
    database = cluster.connect()
    with ThreadPoolExecutor(32) as pool:
        list(
            pool.map(
                lambda index: database.create_table(f"t{index}", [{"id": index}], primary_key="id"),
                range(600),
            )
        )
    api_key = cluster.require_command("keys", "create", "contractor", "--namespace", "")
    cluster.require_command("archive")
    cluster.recreate_cluster()
    database, restore = cluster.connect(), cluster.start_command("restore")
    assert poll_until(database.list_tables)
    if IS_CONTROL:
        restore.communicate()
    cluster.stop(*cluster.voters, *cluster.caches)
    restore.kill()
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()

    def send_take():
        return cluster.post("table/t0/take", {"keys": [0]}, key=api_key).status_code

    is_revoked = cluster.run_command("keys", "revoke", "contractor")[0] == 0
    status_before = send_take()
    cluster.require_command("restore")
    status_after = send_take()
    finish(
        status_after == 401 or not is_revoked,
        "the revoked key gets 401",
        f"it got {status_before} before the repeat and {status_after} after it",
    )
