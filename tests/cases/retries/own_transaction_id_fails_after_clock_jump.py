"""The clocks of a cluster were once 10 minutes ahead, so its catalog time stays ahead. With every
clock correct again, a REST write whose `transaction_id` is a version 7 UUID of the current time
never lands. It gets 504 `OutcomeUnknown`, with the advice to repeat it with that id, for the rest
of the cluster's life.

Promise: docs/http-api.md, `transaction_id` "is a version 7 UUID of the current time", and
CHANGELOG.md, "The upgrade itself repairs [...] a catalog whose time had jumped ahead".

Cause: the id's timestamp is compared with the transaction floor, which follows catalog time. Only
the ids of `POST /v1/transaction-id` and of the native clients carry that time.
"""

import secrets
import time
import uuid

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    nodes = cluster.voters + cluster.caches
    for offset_s in [0 if IS_CONTROL else 600, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    bits = int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)
    response = cluster.post(
        "table/t/insert", pa.table({"id": [1]}), transaction_id=str(uuid.UUID(int=bits))
    )
    finish(response.ok, "the write lands", f"{response.status_code} {response.text[:200]}")
