"""Catalog time is 20 s ahead, so ids below the floor are admitted. Ids of that time land, are forgotten,
and are repeated until the wall clock has passed them. Neither they nor a repeated id of the true
time may land again. It guards the fix of `own_transaction_id_fails_after_clock_jump`.
"""

import secrets
import time
import uuid

import pyarrow as pa
from support.deployment import Deployment
from support.harness import finish

OFFSET_S, LIFETIME_S, ROWS = 20, 5, pa.table({"id": [1]})


def build_id(offset_s):
    bits = int((time.time() + offset_s) * 1000) << 80 | 7 << 76 | 2 << 62 | secrets.randbits(32)
    return str(uuid.UUID(int=bits))


def insert_row(transaction_id):
    return cluster.post("table/t/insert", ROWS, transaction_id=transaction_id).status_code


with Deployment(1, 1, {"transaction_lifetime_s": LIFETIME_S}, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    for offset_s in [OFFSET_S, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    create_id = build_id(0)
    for _ in range(2):
        cluster.post("table/t/create", ROWS, transaction_id=create_id).raise_for_status()
    issued_id = cluster.post("transaction-id").json()["transaction_id"]
    offset_s = (uuid.UUID(issued_id).int >> 80) / 1000 - time.time()
    assert offset_s > LIFETIME_S, offset_s
    ids = [issued_id, build_id(offset_s + 1), build_id(0)]
    statuses = {insert_row(transaction_id) for transaction_id in ids * 2}
    for _ in range(int(offset_s) + LIFETIME_S):
        time.sleep(1)
        for transaction_id in ids:
            insert_row(transaction_id)
    statuses.add(insert_row(build_id(0)))
    version = cluster.connect().open_table("t").snapshot().version
    finish((statuses, version) == ({200}, 5), ({200}, 5), (statuses, version))
