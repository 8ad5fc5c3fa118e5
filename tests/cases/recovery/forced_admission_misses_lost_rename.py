"""After a forced admission that loses a rename, a pinned take by name returns another table's rows.

Trigger: a follower stops, a table is renamed to `t`, and a client reads its
version 1. The other two disks are lost. While the forced leader compares its log with a slow store, it
marks the cache nodes as unreachable, and the metadata version passes that of the lost rename. A new
table gets the name. With
--control the store stays fast.

Effect: `_pennon/last-name-change` counts as archived, and the take answers 200 with the other rows.
"""

import time

import pyarrow as pa
import requests
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 600_000}


def read_owner(**selector):
    reply = cluster.post("table/t/take", {"row_ids": [0], **selector})
    if not reply.ok:
        return reply.json()["kind"]
    return pa.ipc.open_stream(reply.content).read_all()["owner"][0].as_py()


with Deployment(3, 3, SETTINGS, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("other", [{"id": 1, "owner": "read"}])
    time.sleep(3)
    cluster.require_command("archive")
    survivor = cluster.stop_follower()
    cluster.post("table/other/rename", {"new_table_name": "t"}).raise_for_status()
    assert read_owner() == "read"
    requests.put(
        f"{cluster.store['endpoint']}/_control/behavior",
        json={"latency_ms": [0 if IS_CONTROL else 600] * 2, "error_rate": 0},
        headers={"authorization": f"Bearer {cluster.secret}"},
        timeout=10,
    ).raise_for_status()
    cluster.recover_from_lost_majority(survivor)
    cluster.connect().create_table("t", [{"id": 1, "owner": "later"}])
    actual = read_owner(version=1)
finish(actual == "InvalidInput", "InvalidInput", actual)
