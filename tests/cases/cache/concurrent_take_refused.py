"""A reply grows its reservation in steps, and fails at once if another one waits to grow.
docs/http-api.md says that it waits 10 s.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import FAST_STORE, Cluster, exit_case

with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE
) as cluster:  # memory_bytes is 1 GiB.
    cluster.connect().create_table("t", pa.table({"v": [os.urandom(50_000) for _ in range(1_000)]}))
    request = {"row_ids": list(range(1_000))}
    with ThreadPoolExecutor(16) as pool:
        replies = list(pool.map(lambda _: cluster.post("/v1/table/t/take", request), range(16)))
delays_s = [
    round(reply.elapsed.total_seconds(), 1)
    for reply in replies
    if reply.status_code == 429 and reply.elapsed.total_seconds() < 9
]
print(
    f"expected 16 concurrent takes of 50 MB to wait up to 10 s for memory; got {len(delays_s)} replies of 429, after {delays_s} s"
)
exit_case(has_failed=bool(delays_s))
