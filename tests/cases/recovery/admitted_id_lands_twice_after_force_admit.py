"""Catalog time is ahead, so a REST insert with its own `transaction_id` is admitted by a log record. A
follower stops after that record and before the commit. The commit is archived, the other disks are lost, and
`force-admit` restores the archive, which has the insert. A repeat of the insert then lands a second time.

Promise: "A transaction id lands at most once"; catalog.md: an id from before the restore gets `OutcomeUnknown`.
With --control the follower stops before the request.
"""

import secrets
import time
import uuid

import pyarrow as pa
import requests
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish, ipc

ROWS = pa.table({"id": [1]})


def build_id():
    bits = int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | secrets.randbits(32)
    return str(uuid.UUID(int=bits))


def read_keys():
    table = cluster.connect().open_table("t")
    return table.snapshot().to_lance().to_table()["id"].to_pylist()


with Deployment(cache_count=1, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    for offset_s in [600, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    cluster.connect().create_table("t", [{"id": 0}])
    leader = cluster.get_leader()
    survivor = next(node for node in cluster.voters if node is not leader)
    if IS_CONTROL:
        time.sleep(0.1)
        cluster.stop(survivor)
    transaction_id = build_id()

    def generate_body():
        """The survivor stops after the request's headers, and before the end of its body."""
        body = ipc(ROWS)
        yield body[:8]
        time.sleep(0.1)
        cluster.stop(survivor)
        yield body[8:]

    first = requests.post(
        f"{cluster.caches[0].url}/v1/table/t/insert",
        generate_body(),
        params={"transaction_id": transaction_id},
        headers={"x-api-key": cluster.key},
    )
    first.raise_for_status()
    cluster.require_command("archive")
    cluster.recover_from_lost_majority(survivor)
    assert read_keys() == [0, 1], "the archive has the insert"
    repeat = cluster.post("table/t/insert", ROWS, transaction_id=transaction_id)
    print(f"first: {first.text}\nrepeat: {repeat.status_code} {repeat.text}")
    keys = read_keys()
finish(keys == [0, 1], [0, 1], keys)
