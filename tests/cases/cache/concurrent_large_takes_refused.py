# load: heavy
"""Eight clients each take 10,000 cold rows from a node of 256 MiB. Most are refused at once, although
the store is nearly idle and the node could answer them in turn. With --control they take one at a time.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, empty_caches, finish

CLIENT_COUNT, TAKE_ROW_COUNT = 8, 10_000

generator = np.random.default_rng(0)
ids = np.arange(CLIENT_COUNT * TAKE_ROW_COUNT)
rows = pa.table({"id": ids, "value": [generator.bytes(500) for _ in ids]})
takes = [{"row_ids": part.tolist(), "columns": ["id"]} for part in np.split(ids, CLIENT_COUNT)]

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "256MiB") as cluster:
    cluster.connect().create_table("t", rows)
    empty_caches(cluster)
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as pool:
        replies = list(pool.map(lambda take: cluster.post("/v1/table/t/take", take), 3 * takes))
assert {reply.status_code for reply in replies} <= {200, 429}
# A refusal after the wait of 10 s is documented.
refusals = [
    reply.text
    for reply in replies
    if reply.status_code == 429 and reply.elapsed.total_seconds() < 9
]
finish(not refusals, "every take waits for its turn", f"{len(refusals)} refusals: {set(refusals)}")
