"""A client creates a transaction id, and a second client lands a write with it. The first repeats the
write while the cache node is down, and gets Unavailable, which means that no attempt can land.
--control kills no node.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

with Cluster(*SMALL_CLUSTER) as cluster:
    database, rows = cluster.connect(write_timeout_s=8), [{"id": 1}]
    table, transaction_id = database.create_table("t", rows), database.create_transaction_id()
    cluster.connect().open_table("t").append(rows, transaction_id=transaction_id)
    if not IS_CONTROL:
        cluster.kill(cluster.caches[0])
        # After this call the client knows that its connection is closed, so it sends no repeat.
        attempt(lambda: table.append(rows))
    result, _ = attempt(lambda: table.append(rows, transaction_id=transaction_id).version)
outcome = getattr(result, "kind", result)
finish(outcome in (2, "OutcomeUnknown"), "version 2 or OutcomeUnknown", outcome)
