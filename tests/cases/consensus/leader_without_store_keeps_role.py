"""The link between the leader and the store drops packets, while both followers reach the store. The
leader keeps its role, so a tagged version that only the archive holds cannot be read.
With --control a follower is cut off.
"""

import time

from support.harness import IS_CONTROL, attempt, finish, wait_until
from support.network import start_cluster

CATALOG_CONFIG = {"archive_interval_ms": 1000, "transaction_lifetime_s": 10}

with start_cluster(catalog=CATALOG_CONFIG, cache={"history_s": 10}) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}], primary_key="id")
    for key in range(1, 6):
        table.append([{"id": key}])
    cluster.api.post("t/tags/create", {"tag": "release", "version": 3})
    time.sleep(3)
    leader = cluster.get_leader()
    follower = next(node for node in cluster.voters if node is not leader)
    cluster.cut([follower if IS_CONTROL else leader], [cluster.store])
    time.sleep(20)

    def read_archive():
        return table.snapshot(3).get([1]).num_rows == 1 and len(table.list_versions()) == 6

    is_readable = wait_until(lambda: attempt(read_archive)[0] is True, 40)
finish(is_readable, "the tagged version and the list of versions are readable", is_readable)
