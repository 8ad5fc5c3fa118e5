"""A write key's requests name a missing namespace of 15 KB, each with a transaction id.

Every voter keeps each whole message in memory as the outcome of its id, which a repeat returns.
--control sends a short name.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, create_key, finish

PATH = f"/v1/table/tenant${'€' * (10 if IS_CONTROL else 5000)}$t/declare"
MAX_MESSAGE_BYTES = 4200
with Cluster(*SMALL_CLUSTER) as cluster:
    key = create_key(cluster, "tenant", "write")
    query = {"transaction_id": cluster.connect().create_transaction_id()}
    for _ in range(2):
        error = cluster.post(PATH, {}, key=key, **query).json()
        assert error["kind"] == "NamespaceNotFound", error
        assert error["message"].endswith("does not exist"), error
size_bytes = len(error["message"].encode())
finish(size_bytes < MAX_MESSAGE_BYTES, f"under {MAX_MESSAGE_BYTES} bytes", size_bytes)
