"""A native delete exceeds the message limit of a small node, and gets a definite LimitExceeded. The same
transaction id must not land on a larger node. --control restarts the node with the same memory.
"""

from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, attempt, finish

KEYS, outcomes = [f"{index:01000}" for index in range(40_000)], []
with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    database.create_table("t", [{"id": KEYS[0]}], "id")
    transaction_id = database.create_transaction_id()
    for memory_mib in [128, 128 if IS_CONTROL else 2048]:
        cluster.kill(cluster.caches[0])
        cluster.start(cluster.caches[0], "--memory-bytes", str(memory_mib * MIB))
        result, _ = attempt(
            lambda: cluster.connect().open_table("t").delete(KEYS, transaction_id=transaction_id)
        )
        outcomes.append(getattr(result, "kind", result))
assert outcomes[0] == "LimitExceeded", outcomes
finish(outcomes[1] == "LimitExceeded", "LimitExceeded again", outcomes[1])
