"""With consistency="session", a read is older than the version that an error has just named.

Promise: docs/clients.md, "A client never sees an older version than one that any reply has shown it".
Trigger: one replica is 15 ms behind the catalog. A pinned read fails with "version ... does not
exist; the latest is N", and the next `snapshot()` has a version below N.
`--control` uses linearizable reads.
"""

import re

from support.harness import IS_CONTROL, finish
from support.network import start_cluster

import pennon

ROUND_COUNT = 200

if __name__ == "__main__":
    with start_cluster(store_latency_ms=(0, 0)) as cluster:
        writer = cluster.api.connect().create_table("t", [{"id": -1}], primary_key="id")
        primary = cluster.get_primary("t")
        others = [node for node in cluster.caches if node is not primary]
        cluster.cut(cluster.voters, others, 15, is_one_way=True)
        consistency = "linearizable" if IS_CONTROL else "session"
        table, regression_count = cluster.api.connect(consistency=consistency).open_table("t"), 0
        for key in range(ROUND_COUNT):
            table.get([key])
            writer.append([{"id": key}])
            try:
                table.snapshot(10**9)
            except pennon.NotFoundError as error:
                shown_version = int(re.search(r"latest is (\d+)", str(error))[1])
                regression_count += table.snapshot().version < shown_version
    finish(
        regression_count == 0,
        "no snapshot is older than the version in the error",
        f"older in {regression_count} of {ROUND_COUNT} rounds",
    )
