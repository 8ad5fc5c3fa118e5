"""A cache node that restarts while the store throttles every write serves no read. All settings are
defaults. The probe of conditional PUT precedes readiness, although the store answers every GET and
the catalog is healthy.
"""

import time

import pyarrow as pa
import requests
from support.harness import FAST_STORE, Cluster, attempt, exit_case

TIMEOUT_S = 15

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    cluster.post("/v1/table/t/create", pa.table({"id": [1]})).raise_for_status()
    store, node = cluster.ready["store"], cluster.caches[0]
    requests.put(
        store["endpoint"] + "/_control/behavior",
        json={"latency_ms": [0, 0], "error_rate": 0, "rate_limit": [22000, 0]},
        headers={"Authorization": "Bearer " + store["secret_access_key"]},
        timeout=10,
    ).raise_for_status()
    cluster.post("/v1/table/t/take", {"row_ids": [0]}).raise_for_status()
    cluster.kill(node)
    cluster.start(node, wait=False)
    deadline, result = time.time() + TIMEOUT_S, None
    while result != 200 and time.time() < deadline:
        result, _ = attempt(
            lambda: cluster.post("/v1/table/t/take", {"row_ids": [0]}, timeout=3).status_code
        )
        time.sleep(0.5)
    print(cluster.log(node).splitlines()[-1][:300])
print(
    f"expected status 200 for a take within {TIMEOUT_S} s of the restart, got {result if isinstance(result, int) else type(result).__name__}"
)
exit_case(has_failed=result != 200)
