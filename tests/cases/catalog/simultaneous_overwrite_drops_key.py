"""A keyed and a keyless overwrite of one name start together, and leave a table without the key.

Both serial orders keep it. `--control` sends them one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

ROWS = pa.table({"id": [1], "other": [1]})

with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor() as pool:
    keyless_names = []
    for name in [f"race{index}" for index in range(20)]:
        query = {"mode": "overwrite", "primary_key": "id"}
        future = pool.submit(call_route, cluster, "create", ROWS, name, **query)
        if IS_CONTROL:
            future.result()
        response = cluster.post(f"/v1/table/{name}/create", ROWS, mode="overwrite")
        assert response.ok or response.json()["kind"] == "Conflict", response.text
        future.result()
        response = cluster.post(f"/v1/table/{name}/insert", ROWS)
        assert response.ok or response.json()["kind"] == "DuplicateKey", response.text
        if response.ok:
            keyless_names.append(name)
    finish(not keyless_names, "each table has the key", f"without it: {keyless_names}")
