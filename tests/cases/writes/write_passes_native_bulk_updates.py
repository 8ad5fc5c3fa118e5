# expected-failure: race
# load: heavy
"""Bulk updates of the same keys wait for the memory of a small node. A small update of one of those
keys starts seconds later, and commits before some of them.

Promise: docs/writes.md, "writes that share a key run oldest first". With --control the node has
the memory for all of them.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

CLIENT_COUNT, ROW_COUNT = 12, 150_000

with Deployment(1, 1, cache={"memory_bytes": (4096 if IS_CONTROL else 256) << 20}) as cluster:
    keys = np.arange(ROW_COUNT)
    cluster.connect().create_table("t", pa.table({"id": keys, "a": keys, "b": keys}), "id")
    tables = [cluster.connect(write_timeout_s=300).open_table("t") for _ in range(CLIENT_COUNT + 1)]
    rows = pa.table({"id": keys, "a": keys + 1})
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        updates = [executor.submit(table.update, rows) for table in tables[1:]]
        time.sleep(2)
        small_version = tables[0].update([{"id": 0, "a": 0}]).version
        passed_count = sum(update.result().version > small_version for update in updates)
finish(passed_count == 0, "the small update commits last", f"it passed {passed_count} older ones")
