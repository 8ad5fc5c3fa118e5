"""A pylance handle that is 4,000 versions behind appends after its credentials were refreshed, by
default every 45 minutes. It reads every manifest, although docs/engines.md (Contention) says that
it reads about 300. With --control the credentials do not expire.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

COMMIT_COUNT, LIFETIME_S = 4000, 20

with Cluster(
    *SMALL_CLUSTER,
    "--cache-set",
    f"gateway_credential_lifetime_s={3600 if IS_CONTROL else LIFETIME_S}",
) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": range(10)}))
    dataset, expires_at = open_dataset(cluster), time.time() + LIFETIME_S
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: table.append([{"id": index}]), range(COMMIT_COUNT)))
    time.sleep(max(0, expires_at - time.time()))
    previous_count = cluster.metric(cluster.caches[0], "pennon_gateway_requests_total")
    error, duration_s = attempt(lambda: dataset.insert(pa.table({"id": [1]})))
    request_count = (
        cluster.metric(cluster.caches[0], "pennon_gateway_requests_total") - previous_count
    )
finish(
    error is None and request_count < COMMIT_COUNT / 4,
    f"the append takes under {COMMIT_COUNT // 4} gateway requests",
    f"{request_count:.0f} requests in {duration_s:.1f} s, error: {format_result(error)}",
)
