# load: heavy
"""Bulk updates of the same keys wait on a small node. Their key lists take the memory that the holder
of the keys needs, so it restarts again and again, and the updates time out. With --control the node
has the memory for all of them.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

CLIENT_COUNT, ROW_COUNT, TIMEOUT_S = 40, 150_000, 120

with (
    ThreadPoolExecutor(CLIENT_COUNT) as executor,
    Deployment(
        1, 1, latency_ms=(0, 0), cache={"memory_bytes": (4096 if IS_CONTROL else 256) << 20}
    ) as cluster,
):
    keys = np.arange(ROW_COUNT)
    cluster.connect().create_table("t", pa.table({"id": keys, "a": keys, "b": keys}), "id")
    databases = [cluster.connect(write_timeout_s=TIMEOUT_S) for _ in range(CLIENT_COUNT)]
    rows = pa.table({"id": keys, "a": keys + 1})
    updates = [executor.submit(database.open_table("t").update, rows) for database in databases]
    landed_count = sum(update.exception() is None for update in wait(updates, TIMEOUT_S).done)
finish(landed_count == CLIENT_COUNT, f"{CLIENT_COUNT} updates land", landed_count)
