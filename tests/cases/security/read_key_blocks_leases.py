"""A read key acquires 1,000 reader leases of 7 days. An admin can then neither pause compaction nor
deregister the table, also after revoking that key, and no route lists or ends a lease without its
id. `--control` acquires 10.
"""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, create_key, finish

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster:
    key = create_key(cluster, "tenant", "read", name="reader")
    cluster.post("/v1/table/tenant$t/create", pa.table({"id": [1]})).raise_for_status()
    lease = {"kind": "reader", "version": 1, "duration_s": 7 * 24 * 3600}
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda _: cluster.post("/v1/table/tenant$t/lease/acquire", lease, key=key),
                range(10 if IS_CONTROL else 1000),
            )
        )
    cluster.post("/v1/api-keys/reader", method="DELETE").raise_for_status()
    replies = [
        cluster.post("/v1/table/tenant$t/lease/acquire", {"kind": "compaction", "duration_s": 60}),
        cluster.post("/v1/table/tenant$t/deregister", {}),
    ]
finish(
    all(reply.ok for reply in replies),
    "the root key pauses compaction and deregisters the table",
    [reply.ok or reply.json()["message"] for reply in replies],
)
