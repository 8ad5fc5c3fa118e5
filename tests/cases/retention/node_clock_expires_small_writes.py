"""The wall clock of one of three cache nodes is 300 s behind. A row is appended over REST to each
of 12 tables through a healthy node. All must land, but a write whose shared object has that node's
time in its id gets `Expired`.
"""

import time

import pyarrow as pa
from support.clocks import restart_with_clock_offset
from support.harness import IS_CONTROL, Cluster, finish

TABLE_COUNT = 12

with Cluster() as cluster:
    restart_with_clock_offset(cluster, cluster.caches[2], 0 if IS_CONTROL else -300)
    rows = pa.table({"id": [1]})
    for index in range(TABLE_COUNT):
        cluster.post(
            f"/v1/table/table{index}/create", rows.slice(0, 0), primary_key="id"
        ).raise_for_status()
    time.sleep(3)
    replies = [cluster.post(f"/v1/table/table{index}/insert", rows) for index in range(TABLE_COUNT)]
    errors = [
        f"{reply.json()['kind']}: {reply.json()['message']}" for reply in replies if not reply.ok
    ]
    print(cluster.cli("status").stdout)
    finish(
        not errors,
        "every append lands",
        f"{len(errors)} of {TABLE_COUNT} appends failed: {errors[:1]}",
    )
