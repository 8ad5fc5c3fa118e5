"""A node with little memory refuses a REST delete with a definite 413, and the caller sends the same
transaction id to a larger node, where it lands. --control restarts the node with the same memory.
"""

from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, finish

BODY, statuses = {"keys": list(range(500_000))}, []
with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    database.create_table("t", [{"id": 0}], "id")
    query = {"transaction_id": database.create_transaction_id()}
    for memory_mib in [128, 128 if IS_CONTROL else 1024]:
        cluster.kill(cluster.caches[0])
        cluster.start(cluster.caches[0], "--memory-bytes", str(memory_mib * MIB))
        statuses.append(cluster.post("/v1/table/t/delete_rows", BODY, **query).status_code)
assert statuses[0] == 413, statuses
finish(statuses[1] == 413, "413 again", statuses[1])
