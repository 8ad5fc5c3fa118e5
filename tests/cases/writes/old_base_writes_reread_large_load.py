# load: heavy
"""After a bulk load of 52 million integer keys, their hashes exceed the leader's cache, so each write
of an earlier snapshot reads a part of them from the archive again. The control loads 16 million.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.store_proxies import start_store_proxy

BATCH_KEY_COUNT = 4_000_000

with Cluster(*SMALL_CLUSTER, "--catalog-set=transaction_lifetime_s=600") as cluster:
    proxy = start_store_proxy(cluster, cluster.catalogs[0])
    table = cluster.connect().create_table("t", [{"id": -1}], primary_key="id")
    snapshot = table.snapshot()
    for index in range(4 if IS_CONTROL else 13):
        table.delete(keys=pa.array((np.arange(BATCH_KEY_COUNT) + index * BATCH_KEY_COUNT) * 2))
    assert cluster.cli("archive").returncode == 0
    snapshot.upsert([{"id": -2}])
    read_sizes = []

    def measure_reply(*request):
        reply = proxy.send_request(*request)
        read_sizes.append(len(reply[2]))
        return reply

    proxy.intercept = measure_reply
    for key in [1, 3, 5]:
        snapshot.upsert([{"id": key}])
    result = attempt(lambda: snapshot.upsert([{"id": 2}]))[0]
    read_mb = sum(read_sizes) // 10**6
    finish(
        read_mb < 10 and getattr(result, "winning_version", None) == 2,
        "under 10 MB of further reads, and a conflict with version 2 on a key of the load",
        f"{read_mb} MB, and {format_result(result)[:60]}",
    )
