"""The nodes crash while `pennon restore` imports tables, and restart. The operator starts the
procedure again from its first step. That restore exits 0 without the tables that the first had not
reached, and no command reads the complete archive any more. With --control the first restore
finishes before the crash.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish

TABLE_COUNT = 600

with Deployment(cache_count=1) as cluster:
    database = cluster.connect()
    with ThreadPoolExecutor(32) as pool:
        list(
            pool.map(
                lambda index: database.create_table(f"t{index}", [{"id": index}], primary_key="id"),
                range(TABLE_COUNT),
            )
        )
    cluster.require_command("archive")
    cluster.recreate_cluster()
    database, restore = cluster.connect(), cluster.start_command("restore", "--json")
    assert poll_until(database.list_tables)
    if IS_CONTROL:
        restore.communicate()
    cluster.stop(*cluster.voters, *cluster.caches)
    restore.kill()
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()
    time.sleep(13)  # Longer than archive_interval_ms.

    cluster.recreate_cluster()
    status, output = cluster.run_command("restore", "--json")
    table_count = len(cluster.connect().list_tables())
    finish(
        table_count == TABLE_COUNT,
        f"{TABLE_COUNT} tables",
        f"restore exited with {status}, and the cluster has {table_count} tables",
    )
