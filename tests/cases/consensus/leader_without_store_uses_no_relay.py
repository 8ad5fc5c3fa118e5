"""The leader is cut off from the store, and from the only voter that reaches both the store and the
cache nodes. It does not pass its role through the third voter, so the archive stalls.
With --control it has a link to that successor.
"""

from support.harness import IS_CONTROL, attempt, finish, wait_until
from support.network import start_cluster

with start_cluster() as cluster:
    table, leader = cluster.api.connect().create_table("t", [{"id": 0}]), cluster.get_leader()
    relay, successor = [voter for voter in cluster.voters if voter is not leader]
    if not IS_CONTROL:
        cluster.cut([leader], [successor])
    cluster.cut([relay], cluster.caches)
    cluster.cut([leader, relay], [cluster.store])
    table.append([{"id": 1}])
    has_moved = wait_until(lambda: cluster.get_leader() is successor, 30)
    outcome = attempt(lambda: cluster.run_command("archive"))[0] if has_moved else None
finish(
    isinstance(outcome, str),
    "the successor leads, and `pennon archive` returns",
    f"successor leads: {has_moved}; archive: {outcome!r}",
)
