"""The clock of one of three cache nodes is 3 minutes behind. A native client that loaded its
cluster map from that node can then commit nothing through any node. With `--control` the clock is
right.
"""

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish

with start_fault_cluster() as cluster:
    cluster.api.connect().create_table("t", [{"id": 1}], primary_key="id")
    cluster.set_clock_offset(cluster.caches[:1], 0 if IS_CONTROL else -180)
    tables = [cluster.api.connect(write_timeout_s=3).open_table("t") for _ in range(24)]
    results = [attempt(lambda: table.upsert([{"id": 1}]))[0] for table in tables]

errors = [result for result in results if isinstance(result, Exception)]
finish(not errors, "each of 24 clients commits", f"{len(errors)} fail: {errors[:1]}")
