# load: heavy
"""A Lance transaction of over 100 MiB must be refused with its cause, also by a node that has the memory
for it, and the table must stay writable.
"""

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import MIB, attempt, finish
from support.lance_clients import build_table_options
from support.large_transactions import append_with_properties

with Deployment(1, 1, cache={"memory_bytes": 3072 * MIB}, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    dataset = lance.dataset(**build_table_options(cluster, url=cluster.caches[0].url))
    result = attempt(lambda: append_with_properties(dataset, {"note": "a" * (100 * MIB)}))[0]
    dataset.insert(pa.table({"id": [2]}))
    keys = dataset.to_table()["id"].to_pylist()
is_refused = f"the limit is {100 * MIB}" in str(result)
finish(is_refused and keys == [0, 2], "a refusal, and keys [0, 2]", f"{result}, {keys}")
