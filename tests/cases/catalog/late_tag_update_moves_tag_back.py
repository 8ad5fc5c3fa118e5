"""A cache node loses the catalog for 7 s during pylance's `tags.update`, which retries and
succeeds. So does a second update. The old connection then delivers its bytes, as TCP does after its
backoff, and the tag moves back. With --control the old connection delivers at once.
"""

import threading
import time

from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import open_dataset
from support.tcp_proxies import start_catalog_proxy

PARTITION_S, partition_end = 7, None


def is_partitioned(data):
    global partition_end
    if partition_end is None and b"production" in data:
        partition_end = time.time() + PARTITION_S
        if IS_CONTROL:
            threading.Timer(PARTITION_S - 1, proxy.release_event.set).start()
    return time.time() < (partition_end or 0)


with Cluster(*SMALL_CLUSTER) as cluster:
    proxy = start_catalog_proxy(cluster)
    table = cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    table.append([{"id": 2}]), table.append([{"id": 3}])
    dataset = open_dataset(cluster)
    dataset.tags.create("production", 1)
    proxy.is_delayed = is_partitioned
    results = [attempt(lambda: dataset.tags.update("production", version)) for version in (2, 3)]
    assert proxy.delayed_event.is_set()

    def get_tagged_version():
        return call_route(cluster, "tags/version", {"tag": "production"})["version"]

    versions = [get_tagged_version()]
    proxy.release_event.set()
    time.sleep(2)
    versions.append(get_tagged_version())
has_error = any(isinstance(result, Exception) for result, _ in results)
finish(
    versions == [3, 3] or (has_error and not IS_CONTROL),
    "the tag stays at version 3 after two acknowledged updates",
    f"the updates returned {[(format_result(result), round(duration_s, 1)) for result, duration_s in results]}; the tag then named versions {versions}",
)
