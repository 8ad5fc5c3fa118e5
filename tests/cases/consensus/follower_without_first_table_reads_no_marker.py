"""As `leader_without_store_uses_no_relay`, but the successor is cut off before the first table is
created. It never reads the owner marker, so no voter renews the lease or seems to reach the store.
With --control it is cut off once it has the table.
"""

import time

from support.harness import IS_CONTROL, attempt, finish, wait_until
from support.network import start_cluster

with start_cluster() as cluster:
    leader = cluster.get_leader()
    relay, successor = [voter for voter in cluster.voters if voter is not leader]
    if not IS_CONTROL:
        cluster.cut([leader], [successor])
    cluster.api.connect().create_table("t", [{"id": 0}])
    time.sleep(1)
    cluster.cut([leader], [successor])
    cluster.cut([relay], cluster.caches)
    cluster.cut([leader, relay], [cluster.store])
    has_moved = wait_until(lambda: cluster.get_leader() is successor, 30)
    outcome = attempt(lambda: cluster.run_command("archive"))[0] if has_moved else None
finish(
    isinstance(outcome, str),
    "the successor leads, and `pennon archive` returns",
    f"successor leads: {has_moved}; archive: {outcome!r}",
)
