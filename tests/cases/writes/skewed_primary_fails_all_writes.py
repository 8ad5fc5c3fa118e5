"""The wall clock of a table's primary steps by 20 minutes, so the store refuses its signatures with 403.
It stays the primary, and each write gets `Internal`, from native clients and over REST on every node.
With --control the clock steps by 10 minutes, which the store accepts.
"""

import pyarrow as pa
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish, wait_until

with start_fault_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    table.upsert([{"id": 1, "value": 1}])
    primary, rows = cluster.get_primary("t"), pa.table({"id": [1], "value": [1]})
    cluster.set_clock_offset([primary], 600 if IS_CONTROL else 1200)
    other_node = next(node for node in cluster.caches if node is not primary)
    writes = [
        lambda: table.upsert(rows),
        lambda: cluster.api.post("t/increment", rows, other_node.url),
    ]
    has_landed = [
        wait_until(lambda: not isinstance(attempt(write)[0], Exception), 45) for write in writes
    ]
    finish(all(has_landed), "a native and a REST write land within 45 s", has_landed)
