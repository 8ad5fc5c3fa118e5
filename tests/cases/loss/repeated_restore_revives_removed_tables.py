# expected-failure: strict
# needs: released-binary
"""The changelog's repair of an interrupted restore brings back tables that were removed since.

Trigger: a restore of 16d2364 is interrupted, and the half restored cluster is used. One restored table
gets an append and is deregistered. Another is dropped with retention 0, and its directory is deleted. After the upgrade
the operator follows CHANGELOG.md ("Repeat the restore on the cluster that was interrupted").
The command exits with 0, and both names are live again: the deregistered table at an older version,
without the acknowledged append, and the purged one with the rows that a shared object still holds.
Broken promise: B4, L17, O2 (a repeat is idempotent) and catalog.md ("A repeat finishes an interrupted
restore, and otherwise changes nothing").
Cause: `RestorePlan::load_for_state` in pennon-catalog/src/restore.rs skips an archived table only if a
live or dropped table has its location. `RestoreStatus::Importing` allows removals, and nothing records them.
`--control` lets the first restore finish. `PENNON_RELEASED_BINARY` is the binary of 16d2364.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import BINARY, IS_CONTROL, attempt, finish, format_result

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


def read_table(name):
    snapshot = cluster.connect(read_timeout_s=5).open_table(name).snapshot()
    return f"version {snapshot.version} with {snapshot.take([0, 1]).num_rows} rows"


with Deployment(3, 1, SETTINGS, binary=os.environ["PENNON_RELEASED_BINARY"]) as cluster:
    nodes, store = cluster.voters + cluster.caches, create_s3_client(cluster.store)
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

    deregistered_name, purged_name = list_names()[:2]
    version = call_route(deregistered_name, "insert", pa.table({"id": [2]}))["version"]
    call_route(deregistered_name, "deregister")
    prefix = call_route(purged_name, "describe")["location"].split("/", 3)[3]
    cluster.require_command("retention", purged_name, 0)
    call_route(purged_name, "drop")
    assert poll_until(lambda: not store.list_objects_v2(Bucket="pennon", Prefix=prefix)["KeyCount"])

    cluster.require_command("archive")
    cluster.stop(*nodes, signal_number=signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start(*nodes)
    cluster.require_ready()
    cluster.require_command("restore")
    revived_tables = {
        name: format_result(attempt(lambda name=name: read_table(name))[0])
        for name in [deregistered_name, purged_name]
        if name in list_names()
    }
finish(
    not revived_tables,
    f"neither {deregistered_name} (deregistered at version {version} with 2 rows) nor {purged_name} (purged)",
    revived_tables,
)
