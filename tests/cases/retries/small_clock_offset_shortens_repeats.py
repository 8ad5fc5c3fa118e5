"""Catalog time is ahead by just under half of `transaction_lifetime_s`. The repeat of a REST insert with
its own `transaction_id` gets `OutcomeUnknown` after two thirds of that lifetime.

Promise: http-api.md, "a repeat within 120 s, on any node, returns the first outcome".
With --control the clocks were never ahead.
"""

import time
import uuid

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

LIFETIME_S = 30
SETTINGS = {"transaction_lifetime_s": LIFETIME_S}

with Deployment(1, 1, SETTINGS, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    for offset_s in [] if IS_CONTROL else [LIFETIME_S // 2 - 1, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    cluster.connect().create_table("t", [{"id": 0}])
    transaction_id = uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62)
    repeat_at_s = time.time() + LIFETIME_S * 2 / 3
    rows, query = pa.table({"id": [1]}), {"transaction_id": str(transaction_id)}
    first = cluster.post("table/t/insert", rows, **query)
    first.raise_for_status()
    time.sleep(max(0, repeat_at_s - time.time()))
    repeat = cluster.post("table/t/insert", rows, **query)
finish(repeat.text == first.text, first.text, repeat.text)
