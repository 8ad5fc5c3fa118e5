# expected-failure: race
# load: heavy
"""So many bulk updates of the same keys reach the smallest node that even the hashes of their keys
exceed its memory. Some cannot join the queues of their keys, so a newer small update commits first.

Promise: docs/writes.md, "writes that share a key run oldest first". With --control the node has
the memory for all of them.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, wait_until

CLIENT_COUNT, ROW_COUNT = 40, 150_000
ROUTE = "table/t/merge_insert?on=id&when_matched_update_all=true"

with (
    ThreadPoolExecutor(CLIENT_COUNT) as executor,
    Deployment(
        1, 1, latency_ms=(0, 0), cache={"memory_bytes": (4096 if IS_CONTROL else 128) << 20}
    ) as cluster,
):
    keys, database = np.arange(ROW_COUNT), cluster.connect(write_timeout_s=90)
    table = database.create_table("t", pa.table({"id": keys, "a": keys, "b": keys}), "id")
    rows = pa.table({"id": keys, "a": keys + 1})
    for _ in range(CLIENT_COUNT):
        executor.submit(cluster.post, ROUTE, rows)
    time.sleep(3)
    version, _ = attempt(lambda: table.update([{"id": 0, "a": 0}]).version)
    is_last = isinstance(version, int) and not wait_until(
        lambda: table.describe().version > version, 20
    )
finish(is_last, "the small update commits last", f"is_last={is_last}, with the result {version}")
