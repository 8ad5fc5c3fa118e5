"""A session client's list_tables() shows a table under its new name. Its next describe() returns the old
name, from a replica whose feed lags by 20 ms.

A session read may never regress, but a rename has no version, so min_version does not cover it.

--control uses a linearizable client.
"""

import contextlib
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import start_cluster


def read_latest():
    """Another client's reads keep the replicas' read barriers recent."""
    while time.time() < deadline:
        with contextlib.suppress(Exception):
            other_table.get([0])
        time.sleep(0.002)


with start_cluster() as cluster:
    other_table = cluster.api.connect().create_table("t0", pa.table({"id": [0]}), "id")
    database = cluster.api.connect(consistency="linearizable" if IS_CONTROL else "session")
    table, primary = database.open_table("t0"), cluster.get_primary("t0")
    table.get([0])
    other_url = next(url for url in cluster.api.urls if url != primary.url)
    cluster.cut(cluster.voters, [primary], state=20, is_one_way=True)
    deadline, regressions, index = time.time() + 15, [], 0
    for _ in range(4):
        threading.Thread(target=read_latest, daemon=True).start()
    while time.time() < deadline:
        index += 1
        cluster.api.post(f"t{index - 1}/rename", {"new_table_name": f"t{index}"}, other_url)
        (listed_name,), described_name = database.list_tables(), table.describe().name
        if listed_name != described_name:
            regressions.append((listed_name, described_name))
    time.sleep(0.5)
finish(
    not regressions,
    "describe() has the listed name",
    f"{len(regressions)} of {index} differ: {regressions[:3]}",
)
