"""One of three cache nodes, a table's primary, cannot reach the store. Nine updates of one key
start together. One lands every 10 s, and the rest fail after write_timeout.
"""

from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster, ThreadPoolExecutor(9) as executor:
    table = cluster.api.connect().create_table("memories", [{"id": 1, "value": 0}], "id")
    primary = cluster.get_primary("memories")
    if IS_CONTROL:
        cluster.kill(primary)
    else:
        cluster.cut([primary], [cluster.store])
    outcomes = list(
        executor.map(
            lambda value: attempt(lambda: table.update([{"id": 1, "value": value}])), range(9)
        )
    )
    finish(
        not any(isinstance(result, Exception) for result, _ in outcomes),
        "all nine updates land",
        sorted((round(duration_s, 1), type(result).__name__) for result, duration_s in outcomes),
    )
