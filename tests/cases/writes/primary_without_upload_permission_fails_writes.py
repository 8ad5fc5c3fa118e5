"""The store answers the reads of a table's primary, and refuses its PUTs with 403. Each write gets
`Internal`, although the other node can upload, and no node takes over the primary's jobs.
With --control the store refuses nothing.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish, wait_until
from support.store_proxies import start_store_proxy

REFUSAL = (403, [], b"<Error><Code>AccessDenied</Code></Error>")

with Cluster(*FAST_STORE, "--catalog-nodes", 1, "--cache-nodes", 2) as cluster:
    proxies = {node["url"]: start_store_proxy(cluster, node) for node in cluster.caches}
    table = cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    primary_url = table.describe().url
    primary = next(node for node in cluster.caches if node["url"] == primary_url)
    if not IS_CONTROL:
        proxies[primary_url].intercept = lambda method, *_: REFUSAL if method == "PUT" else None
    results = [attempt(lambda: table.append([{"id": key}]))[0] for key in range(1, 4)]
    errors = [result for result in results if isinstance(result, Exception)]
    has_left_jobs = IS_CONTROL or wait_until(
        lambda: "only other cache nodes reach the store" in cluster.log(primary), 60
    )
    finish(
        not errors and has_left_jobs,
        "each append lands, and the primary leaves its jobs to the other node",
        f"errors: {errors}; the primary has left its jobs: {has_left_jobs}",
    )
