"""Two cache nodes are cut off from the store and reach different voters, and the third reaches no voter.
A leader counts no heartbeat of such a node, but a follower counts its search, so transfers never end.
With --control both nodes reach the store.
"""

import time

from support.harness import IS_CONTROL, finish
from support.network import RESET, require_condition, start_cluster


def count_log_lines(nodes, text):
    paths = [cluster.directory / f"{node.role}-{node.id}.log" for node in nodes]
    return sum(path.read_text().count(text) for path in paths)


with start_cluster() as cluster:
    database, leader, nodes = cluster.api.connect(), cluster.get_leader(), cluster.caches[:2]
    tables = [database.create_table(f"t{index}", [{"id": 0}]) for index in range(12)]
    if not IS_CONTROL:
        cluster.cut(nodes, [cluster.store], state=RESET)
        for table in tables:
            table.append([{"id": 1}])
        require_condition(
            lambda: all(count_log_lines([node], "only other cache nodes") for node in nodes),
            "both nodes have noticed",
        )
    follower = next(voter for voter in cluster.voters if voter is not leader)
    for node, reachable_voter in zip(cluster.caches, [leader, follower, None], strict=True):
        cluster.cut([node], [voter for voter in cluster.voters if voter is not reachable_voter])
    time.sleep(20)
    transfer_count = count_log_lines(cluster.voters, "transferring the leadership")
finish(transfer_count <= 2, "the leadership settles", f"{transfer_count} transfers in 20 s")
