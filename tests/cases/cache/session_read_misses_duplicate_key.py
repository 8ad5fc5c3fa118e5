"""Get-or-create with consistency="session": an append gets DuplicateKey, and the next get of that
key finds no row. One replica is 20 ms behind the catalog.
"""

from support.harness import IS_CONTROL, finish
from support.network import start_cluster

import pennon

KEY_COUNT = 200

if __name__ == "__main__":
    with start_cluster(store_latency_ms=(0, 0)) as cluster:
        writer = cluster.api.connect().create_table("memories", [{"id": -1}], primary_key="id")
        primary = cluster.get_primary("memories")
        cluster.cut(
            cluster.voters,
            [node for node in cluster.caches if node is not primary],
            20,
            is_one_way=True,
        )
        consistency = "linearizable" if IS_CONTROL else "session"
        table, absent_count = cluster.api.connect(consistency=consistency).open_table("memories"), 0
        for key in range(KEY_COUNT):
            table.get([key])
            writer.append([{"id": key}])
            try:
                table.append([{"id": key}])
            except pennon.DuplicateKeyError:
                absent_count += table.get([key]).num_rows == 0
    finish(
        absent_count == 0,
        "the row exists after DuplicateKey",
        f"absent in {absent_count} of {KEY_COUNT} rounds",
    )
