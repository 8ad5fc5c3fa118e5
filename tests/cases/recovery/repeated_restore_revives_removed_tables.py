# needs: released-binary
"""An upgrade must refuse a restore that 16d2364 left unfinished, and let that release finish it.

That release allows changes during the restore and records no imported table, so a repeat after the
upgrade would bring back tables that were removed since (B4, L17, O2).
`--control` lets the first restore finish. `PENNON_RELEASED_BINARY` is the binary of 16d2364.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.deployment import Deployment, poll_until
from support.harness import BINARY, IS_CONTROL, finish

TABLE_COUNT = 300
SETTINGS = {
    "ownership_lease_ms": 3000,
    "archive_interval_ms": 1000,
    "transaction_lifetime_s": 4,
    "cleanup_interval_ms": 1000,
}


def list_names():
    url = f"{cluster.caches[0].url}/v1/namespace/$/table/list?limit=10000"
    return requests.get(url, headers={"x-api-key": cluster.key}, timeout=30).json().get("tables")


def call_route(name, route, body=None):
    response = cluster.post(f"table/{name}/{route}", body)
    response.raise_for_status()
    return response.json()


with Deployment(3, 1, SETTINGS, binary=os.environ["PENNON_RELEASED_BINARY"]) as cluster:
    nodes = cluster.voters + cluster.caches
    rows = pa.table({"id": [1]})
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: call_route(f"t{index}", "create", rows), range(TABLE_COUNT)))
    cluster.require_command("archive")
    cluster.recreate_cluster()
    with cluster.start_command("restore") as restore:
        assert poll_until(lambda: len(list_names() or []) >= 2)
        if IS_CONTROL:
            restore.communicate()
        cluster.stop(*nodes)
        restore.kill()
    cluster.start(*nodes)
    cluster.require_ready()
    assert (len(list_names()) == TABLE_COUNT) == IS_CONTROL, "the restore was not interrupted"

    cluster.stop(*nodes)
    cluster.binary = BINARY
    cluster.start(*cluster.voters)
    voter = poll_until(lambda: next((it for it in cluster.voters if it.process.poll()), None), 15)
    is_refused = bool(voter) and "repeat `pennon restore`" in cluster.read_log(voter)
    for binary in [os.environ["PENNON_RELEASED_BINARY"], BINARY]:
        cluster.stop(*nodes)
        cluster.binary = binary
        cluster.start(*nodes)
        cluster.require_ready()
        cluster.require_command("restore")
    actual = (is_refused, len(list_names()))
expected = (not IS_CONTROL, TABLE_COUNT)
finish(actual == expected, expected, actual)
