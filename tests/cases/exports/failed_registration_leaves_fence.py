"""The store delays PUTs for 13 s, so a registration fails with `Unavailable`. Its fence then lands,
and no Lance client can write the unregistered table. With --control the store drops the delayed
PUTs.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket
from support.store_proxies import start_store_proxy

LOCATION, DELAY_S = "existing/t.lance", 13


def delay_manifest_puts(method, path, body, headers):
    if method == "PUT" and ".manifest" in path:
        time.sleep(max(0, delay_end - time.time()))
        return (500, [], b"") if IS_CONTROL else None


with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, proxy = Bucket(cluster), start_store_proxy(cluster, cluster.caches[0])
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION)
    delay_end, proxy.intercept = time.time() + DELAY_S, delay_manifest_puts
    response, duration_s = attempt(
        lambda: cluster.post("/v1/table/t/register", {"location": LOCATION})
    )
    print(f"registration took {duration_s:.1f} s: {response.status_code} {response.text[:700]}")
    time.sleep(max(0, delay_end - time.time()) + 2)
    result, _ = attempt(
        lambda: bucket.write_dataset(pa.table({"id": [2]}), LOCATION, mode="append").version
    )
finish(
    response.ok or "OutcomeUnknown" in response.text or not isinstance(result, Exception),
    "a registration, OutcomeUnknown, or a table that Lance can still write",
    f"direct append: {format_result(result)}",
)
