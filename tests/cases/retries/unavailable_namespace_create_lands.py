"""The catalog, 30 ms from the cache node, crashes while REST clients create namespaces. A request
that gets 503 must never land, but some of those namespaces exist, so the advised repeat gets
AlreadyExists. With --control the catalog crashes before the first request.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish
from support.tcp_proxies import TcpProxy

cluster = Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0))
voter, indices = cluster.voters[0], itertools.count()
proxy = TcpProxy(voter.config["rpc_address"])
proxy.before_request = lambda data: time.sleep(0.03)
voter.config["peers"], cluster.caches[0].config["catalog_addresses"] = (
    [{"id": voter.id, "address": proxy.address}],
    [proxy.address],
)


def create_until_error():
    while True:
        time.sleep(random.random() / 10)
        name = f"tenant{next(indices)}"
        if not (response := cluster.post(f"namespace/{name}/create")).ok:
            return name, response.status_code


with cluster, ThreadPoolExecutor(32) as pool:
    results = []
    for _ in range(3):
        if IS_CONTROL:
            cluster.stop(voter)
        futures = [pool.submit(create_until_error) for _ in range(32)]
        time.sleep(1)
        cluster.stop(voter)
        results += [future.result() for future in futures]
        cluster.start(voter)
        cluster.require_ready()
        time.sleep(2)
    refused_names = [name for name, status in results if status == 503]
    created_names = [name for name in refused_names if cluster.post(f"namespace/{name}/exists").ok]
    finish(
        not created_names,
        "no namespace exists whose create got 503",
        f"{len(created_names)} of {len(refused_names)} exist",
    )
