# expected-failure: strict
"""Catalog time is ahead. One in 32,768 random version 7 UUIDs has 0x9e37 or 0x61c8 in bits 32 to 47, counts as
issued, and is never admitted. Its first request and each repeat get `OutcomeUnknown`, and it never lands.

Promise: catalog.md, "A REST client's own `transaction_id` of the true time then still works".
Cause: `TransactionId::is_issued` (pennon-core/src/ids.rs) tests only 16 random bits.
With --control those bits have another value.
"""

import time
import uuid

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(1, 1, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    for offset_s in [600, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    cluster.connect().create_table("t", [{"id": 0}])
    bits = int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | (0x9E37 + IS_CONTROL) << 32
    query = {"transaction_id": str(uuid.UUID(int=bits))}
    statuses = [
        cluster.post("table/t/insert", pa.table({"id": [1]}), **query).status_code for _ in range(3)
    ]
finish(statuses == [200] * 3, [200] * 3, statuses)
