"""The leader cannot reach the store, one follower is cut off from the cache nodes, and the third voter
is healthy. The leader hands over to the cut follower, which hands back a second later, every 14 s.
The healthy voter never leads, so a tagged version that only the archive holds stays unreadable.
Voter 1 is the healthy one, because the highest id wins among equal successors.
With --control the follower is not cut off.
"""

import time

from support.harness import IS_CONTROL, attempt, finish, wait_until
from support.network import start_cluster

CATALOG_CONFIG = {"archive_interval_ms": 1000, "transaction_lifetime_s": 10}

if __name__ == "__main__":
    with start_cluster(catalog=CATALOG_CONFIG, cache={"history_s": 10}) as cluster:
        while (leader := cluster.get_leader()).id == 1:
            cluster.cut([leader], cluster.voters[1:])
            time.sleep(4)
            cluster.heal()
            time.sleep(2)
            cluster.wait_until_ready()
        table = cluster.api.connect().create_table("t", [{"id": 0}], primary_key="id")
        for key in range(1, 6):
            table.append([{"id": key}])
        cluster.api.post("t/tags/create", {"tag": "release", "version": 3})
        time.sleep(3)
        leader = cluster.get_leader()
        assert leader.id != 1
        follower = next(node for node in cluster.voters[1:] if node is not leader)
        cluster.cut([leader], [cluster.store])
        if not IS_CONTROL:
            cluster.cut([follower], cluster.caches)
        time.sleep(20)

        def read_archive():
            return table.snapshot(3).get([1]).num_rows == 1 and len(table.list_versions()) == 6

        is_readable = wait_until(lambda: attempt(read_archive)[0] is True, 40)
        logs = [
            (cluster.directory / f"catalog-{node.id}.log").read_text() for node in cluster.voters
        ]
        transfer_counts = [log.count("transferring the leadership") for log in logs]
    finish(
        is_readable,
        "the tagged version and the list of versions are readable",
        f"readable: {is_readable}; transfers by voter: {transfer_counts}",
    )
