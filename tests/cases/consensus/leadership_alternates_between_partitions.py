"""The leader reaches the cache nodes but not the store, and its followers reach the store but no cache
node. The role moves back and forth for as long as that lasts, and commits stop each time.
With --control the cache nodes reach the followers, and the role moves once.
"""

import time

from support.harness import IS_CONTROL, finish, wait_until
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}], primary_key="id")
    leader = cluster.get_leader()
    followers = [node for node in cluster.voters if node is not leader]

    def count_transfers():
        logs = (path.read_text() for path in cluster.directory.glob("catalog-*.log"))
        return sum(log.count("only other voters reach the store") for log in logs)

    cluster.cut(followers, [] if IS_CONTROL else cluster.caches)
    cluster.cut([leader], [cluster.store])
    time.sleep(25)
    transfer_count = count_transfers()
    table.append([{"id": 1}])
    cluster.heal()
    cluster.cut([leader], [cluster.store])
    has_moved = wait_until(lambda: cluster.get_leader() is not leader, 60)
finish(
    transfer_count == IS_CONTROL and has_moved,
    "a transfer only once the cache nodes reach a follower",
    f"{transfer_count} transfers before that, and a later one: {has_moved}",
)
