"""An overwrite that inherits its key reverts the key that a simultaneous overwrite has set.

Trigger: a table has the key `other`. Two `create?mode=overwrite` start together, one with `primary_key=id` and
one without a key. There is no fault. `--control` sends them one after the other, in both orders.

Broken: R6, and catalog.md (an overwrite gets `Conflict` if the name has meanwhile got a key that it would have to
keep). Both serial orders leave the key `id`. Both get 200, the key is `other`, and a repeated `id` lands.
"""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, call_route, finish

ROWS = pa.table({"id": [1], "other": [1]})
ROUND_COUNT = 30

with Cluster() as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
    failure_count = 0
    for index in range(ROUND_COUNT):
        path = f"/v1/table/t{index}"
        call_route(cluster, "create", ROWS, f"t{index}", primary_key="other")
        queries = [{"primary_key": "id"}, {}][:: 1 if index % 2 else -1]
        futures = [
            pool.submit(cluster.post, f"{path}/create", ROWS, mode="overwrite", **query)
            for query in queries
        ]
        for response in [future.result() for future in futures]:
            assert response.ok or response.json()["kind"] == "Conflict", response.text
        failure_count += cluster.post(f"{path}/insert", pa.table({"id": [1], "other": [2]})).ok
finish(
    not failure_count,
    "no repeated id lands",
    f"it lands in {failure_count} of {ROUND_COUNT} tables",
)
