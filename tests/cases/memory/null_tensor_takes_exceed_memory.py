# load: heavy
"""48 REST clients each take 4 rows of a table whose 1080p float32 tensor column (24 MiB a row,
within the limit) is null, and read the reply after 3 s. memory_bytes must bound the node.
`--control` selects only the key column.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, PeakRss, attempt, finish

BUDGET_MIB, CLIENT_COUNT = 1024, 48

with (
    Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster,
    PeakRss(cluster.caches, kill_mib=3 * BUDGET_MIB) as peak,
):
    table = cluster.connect().create_table(
        "t", pa.schema([("id", pa.int64()), ("frame", pa.list_(pa.float32(), 3 * 1920 * 1080))])
    )
    for index in range(4):
        table.append(pa.table({"id": [index]}))
    request = {"row_ids": [0, 1, 2, 3], "columns": ["id"] if IS_CONTROL else None}

    def take_rows(_):
        with requests.post(
            f"{cluster.url}/v1/table/t/take",
            json=request,
            headers={"x-api-key": cluster.key},
            stream=True,
            timeout=60,
        ) as reply:
            time.sleep(3)
            return sum(map(len, reply.iter_content(MIB))) and reply.status_code

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        outcomes = set(
            pool.map(
                lambda index: repr(attempt(lambda: take_rows(index))[0])[:20], range(CLIENT_COUNT)
            )
        )
finish(
    peak.mib <= BUDGET_MIB,
    f"the node stays within {BUDGET_MIB} MiB",
    f"peak {peak.mib} MiB; outcomes: {outcomes}",
)
