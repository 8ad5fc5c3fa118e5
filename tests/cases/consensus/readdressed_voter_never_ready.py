"""One of three voters gets a new address as docs/catalog-operations.md says: change `peers`
everywhere, restart one voter at a time and wait for `/ready`. Whichever voter restarts first never
becomes ready, and commits stop when the next one restarts. With --control the address does not
change.
"""

import signal

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish


def run_procedure(is_moved_voter_first):
    with Deployment(cache_count=1) as cluster:
        table = cluster.connect(write_timeout_s=8).create_table("t", [{"id": 0}], primary_key="id")
        leader = cluster.get_leader()
        moved_voter, other_follower = [node for node in cluster.voters if node is not leader]
        if not IS_CONTROL:
            moved_voter.config["rpc_address"] = cluster.reserve_address()
        cluster.update_peers()
        order = (
            [moved_voter, other_follower] if is_moved_voter_first else [other_follower, moved_voter]
        )
        failures = []
        for node in [*order, leader]:
            cluster.stop(node, signal_number=signal.SIGTERM)
            result, duration_s = attempt(lambda: table.upsert([{"id": node.id}]))
            if isinstance(result, Exception):
                failures.append(
                    f"a commit failed after {duration_s:.0f} s while only voter {node.id} was stopped"
                )
            cluster.start(node)
            if not cluster.is_ready(node, 20):
                reason = cluster.read_log(node).rsplit("Waiting(", 1)[-1].split(")")[0]
                failures.append(f"voter {node.id} was not ready after 20 s: {reason}")
        return failures


results = {"moved voter first": run_procedure(True), "another voter first": run_procedure(False)}
finish(
    not all(results.values()),
    "in at least one order, each restarted voter becomes ready and commits continue",
    results,
)
