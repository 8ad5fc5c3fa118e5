# load: heavy
"""Idle tables are tracked at 16 times their schema's size and never evicted. The excess is taken
from the pool `large` until none is left.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case, rss_mib

TABLE_COUNT = 900


def create_wide_table(index):
    frame = pd.DataFrame(
        np.ones((1, 500)), columns=[f"feature_{index}_{column}" for column in range(500)]
    )
    database.create_table(f"t{index}", pa.Table.from_pandas(frame))


with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    database = cluster.connect(read_timeout_s=12)
    documents = database.create_table(
        "documents", pa.table({"v": [os.urandom(50_000) for _ in range(500)]})
    )
    assert documents.take(range(500)).num_rows == 500
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda index: attempt(lambda: create_wide_table(index)), range(TABLE_COUNT)))
    time.sleep(5)
    result, _ = attempt(lambda: documents.take(range(500)).num_rows)
    size_mib, table_count = rss_mib(cluster.caches[0]), len(database.list_tables()) - 1
print(
    f"expected a 25 MB take beside {table_count} idle one-row tables; got RSS {size_mib} MiB and {str(result)[-90:]}"
)
exit_case(has_failed=not (result == 500 and size_mib <= 1024))
