"""A table is dropped for 25 s and undropped, inside `with snapshot.retain_version()`. Two minutes
after the block began, the leased version has expired, and the block raises no error.
"""

import time

from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster(*FAST_STORE) as cluster:
    database = cluster.connect()
    table = database.create_table("memories", [{"id": 1, "value": 1}], "id", retention_s=60)
    snapshot = table.snapshot(table.upsert([{"id": 1, "value": 2}]).version)
    with snapshot.retain_version():
        table.upsert([{"id": 1, "value": 3}])
        if not IS_CONTROL:
            database.drop_table("memories")
        time.sleep(25)
        if not IS_CONTROL:
            database.undrop_table("memories")
        time.sleep(110)
        result, _ = attempt(lambda: snapshot.to_lance().to_table().to_pylist())
    finish(result == [{"id": 1, "value": 2}], "the row of version 2", repr(result))
