"""An upgrade must refuse a restore that 16d2364 left unfinished, and let that release finish it.

That release allows changes during the restore and records no imported table, so a repeat after the
upgrade would bring back tables that were removed since (B4, L17, O2).
`--control` starts from the finished restore.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import requests
from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.recorded_release import UpgradedDeployment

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


def interrupt_import():
    cluster.create_cluster()
    rows = pa.table({"id": [1]})
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: call_route(f"t{index}", "create", rows), range(TABLE_COUNT)))
    cluster.require_command("archive")
    cluster.recreate_cluster()
    with cluster.start_command("restore") as restore:
        assert poll_until(lambda: len(list_names() or []) >= 2)
        cluster.stop(*nodes)
        restore.kill()
    cluster.start(*nodes)
    cluster.require_ready()
    assert len(list_names()) < TABLE_COUNT, "the restore was not interrupted"


def finish_import():
    cluster.start(*nodes)
    cluster.require_ready()
    cluster.require_command("restore")


def is_upgrade_refused():
    for voter in cluster.voters:
        Path(f"{cluster.directory}/catalog-{voter.id}.log").unlink(missing_ok=True)
    cluster.start(*cluster.voters)
    voter = poll_until(lambda: next((it for it in cluster.voters if it.process.poll()), None))
    cluster.stop(*cluster.voters)
    return bool(voter) and "repeat `pennon restore`" in cluster.read_log(voter)


with UpgradedDeployment(3, 1, SETTINGS) as cluster:
    nodes = cluster.voters + cluster.caches
    cluster.run_released_step(interrupt_import)
    # A first refusal that had migrated the state would let the second start succeed.
    refusal_count = 0 if IS_CONTROL else sum(is_upgrade_refused() for _ in range(2))
    cluster.run_released_step(finish_import)
    finish_import()
    actual = (refusal_count, len(list_names()))
expected = (0 if IS_CONTROL else 2, TABLE_COUNT)
finish(actual == expected, expected, actual)
