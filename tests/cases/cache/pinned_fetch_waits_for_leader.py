"""The leader and a follower are paused. A cache node that does not hold the table, and reaches no node
that does, gets a fetch of a pinned version. It waits for a leader, although a running voter has that
version. With --control no voter is paused.
"""

import signal
import time

from support.harness import IS_CONTROL, attempt, finish
from support.network import CLIENT_ID, OPEN, RESET, NetworkNode, start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 1, "value": "old"}], primary_key="id")
    table.upsert([{"id": 1, "value": "new"}])
    time.sleep(1)
    leader, client, values = cluster.get_leader(), NetworkNode(CLIENT_ID, "client", {}), []
    cluster.cut(cluster.caches, cluster.caches, state=RESET)
    if not IS_CONTROL:
        follower = next(voter for voter in cluster.voters if voter is not leader)
        cluster.send_signal(signal.SIGSTOP, leader, follower)
    for node in cluster.caches:
        cluster.cut([client], cluster.caches, state=RESET)
        cluster.cut([client], [node], state=OPEN)
        for version in (1, 2):
            values.append(attempt(lambda: table.snapshot(version).get([1])["value"].to_pylist())[0])
finish(values == [["old"], ["new"]] * 3, "each node answers both versions", repr(values))
