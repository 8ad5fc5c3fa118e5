"""Both replicas of a table lose their link to the store, and each refuses a write after 2 s. The native
client alternates between them until its timeout, although the third node commits a REST write at once.
With --control only the primary is cut.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, finish, ipc
from support.network import start_cluster

import pennon

with start_cluster() as cluster:
    table = cluster.api.connect().create_table("t", pa.table({"id": [0]}), "id")
    time.sleep(3)
    for _ in range(200):
        table.get([0])
    time.sleep(6)
    # Fetches go to the replicas only.
    third_node, *replicas = sorted(
        cluster.caches, key=lambda node: cluster.get_metrics(node)["pennon_fetches_total"]
    )
    assert cluster.get_metrics(replicas[0])["pennon_fetches_total"] > 20
    cluster.cut([cluster.get_primary("t")] if IS_CONTROL else replicas, [cluster.store])
    started_at = time.time()
    try:
        outcome = table.upsert(pa.table({"id": [1]})).version
    except pennon.PennonError as error:
        outcome = f"{error.kind}: {error}"
    elapsed_s = time.time() - started_at
    reply = cluster.api.post("t/insert", iter([ipc(pa.table({"id": [2]}))]), third_node.url)
finish(
    isinstance(outcome, int),
    "the native write lands through a node that reaches the store",
    f"after {elapsed_s:.1f} s: {outcome}; a REST write on node {third_node.id} got version {reply['version']}",
)
