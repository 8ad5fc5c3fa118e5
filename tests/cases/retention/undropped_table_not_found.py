"""A table is dropped and undropped while one cache node's link from the catalog stalls for under a
second. Requests that start after the undrop was acknowledged get `TableNotFound` from that node,
and the write is recorded as rejected.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, attempt, finish
from support.network import DROP, start_cluster

with start_cluster() as cluster, ThreadPoolExecutor(8) as executor:
    database, administrator, errors = cluster.api.connect(), cluster.api.connect(), {}
    for index in range(10):
        table = database.create_table(
            f"table{index}", [{"id": 1, "value": 1}, {"id": 2, "value": 1}], "id"
        )
        calls = {
            "upsert": lambda: table.upsert([{"id": 1, "value": 2}]),
            "update": lambda: table.update([{"id": 2, "value": 2}]),
            "delete": lambda: table.delete([3]),
            "describe": table.describe,
            "get of 2,000 keys": lambda: table.get(list(range(2000))),
        }
        for call in calls.values():
            call()
        if not IS_CONTROL:
            cluster.cut(cluster.voters, [cluster.get_primary(table.name)], DROP, is_one_way=True)
        replacement = executor.submit(
            lambda: (administrator.drop_table(table.name), administrator.undrop_table(table.name))
        )
        # The commands go to a random node, and wait if that is the stalled one.
        is_undropped = not isinstance(attempt(lambda: replacement.result(0.6))[0], TimeoutError)
        futures = {
            name: executor.submit(attempt, call) for name, call in calls.items() if is_undropped
        }
        time.sleep(0.1)
        cluster.heal()
        replacement.result()
        errors = {
            name: repr(future.result()[0])
            for name, future in futures.items()
            if isinstance(future.result()[0], Exception)
        }
        if errors:
            break
    finish(not errors, "every request after the undrop succeeds", errors or "no error")
