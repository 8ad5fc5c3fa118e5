"""All voters are down for 10 minutes, by their clocks, while a client is inside `retain_version`. Its
lease expires before it can be renewed, and so does the version. With --control the outage is short.
"""

import tempfile
import time

from support.clocks import build_clock_prefix
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    wait_until,
)

OUTAGE_S = 0 if IS_CONTROL else 600
SETTINGS = ["default_retention_s=1", "transaction_lifetime_s=2"]


def get_newest_time_s():
    result, _ = attempt(lambda: table.append([{"id": 1}]))
    if isinstance(result, Exception):
        return 0
    versions = call_route(cluster, "version/list")["versions"]
    return max(it["timestamp_millis"] for it in versions) / 1000


with (
    tempfile.TemporaryDirectory() as directory,
    Cluster("--cache-nodes=1", *FAST_STORE, *(f"--catalog-set={it}" for it in SETTINGS)) as cluster,
):
    table = cluster.connect().create_table("t", [{"id": 0}])
    # The export keeps version 1.
    table.append([{"id": 1}])
    snapshot = table.snapshot()
    with snapshot.retain_version():
        table.append([{"id": 2}])
        for node in cluster.catalogs:
            cluster.kill(node)
        for node in cluster.catalogs:
            cluster.start(node, wait=False, prefix=build_clock_prefix(directory, OUTAGE_S))
        start_s = time.time() + OUTAGE_S
        assert wait_until(lambda: get_newest_time_s() > start_s + 12, 90), "the time has stopped"
        result, _ = attempt(lambda: call_route(cluster, "tags/create", {"tag": "a", "version": 2}))
finish(not isinstance(result, Exception), "version 2 can be tagged", format_result(result))
