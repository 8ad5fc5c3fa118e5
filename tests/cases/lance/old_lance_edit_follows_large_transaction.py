# load: heavy
"""After a node's restart, a delete of Lance 14 is refused for lack of memory if the previous version has a large
transaction. The check for expired versions reserved six times that version's manifest while it held it.
With --control the transaction is small.
"""

import lance
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, attempt, finish
from support.lance_clients import build_table_options, rerun_with_pylance
from support.large_transactions import append_with_properties

rerun_with_pylance("14.0.3")
with Deployment(1, 1, cache={"memory_bytes": 1024 * MIB}, latency_ms=(0, 0)) as cluster:
    node = cluster.caches[0]
    cluster.connect().create_table("t", [{"id": 0}, {"id": 2}])
    options = build_table_options(cluster, url=node.url)
    append_with_properties(
        lance.dataset(**options), {"note": "a" * (1 if IS_CONTROL else 17 * MIB)}
    )
    dataset = lance.dataset(**options)
    cluster.stop(node)
    node.config["memory_bytes"] = 256 * MIB
    cluster.start(node)
    cluster.require_ready(node)
    result = attempt(lambda: dataset.delete("id = 0"))[0]
    keys = lance.dataset(**options).to_table()["id"].to_pylist()
finish(keys == [2, 1], [2, 1], f"{keys}, {str(result)[-400:]}")
