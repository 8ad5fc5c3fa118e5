# expected-failure: race
"""A node has more than `max_idle_table_count` small tables, and closes the idle ones. Two of the
three voters are then killed. A pinned fetch is answered from the packed history, but a search and
a REST `count_rows` of the same version fail with `Unavailable`. With --control the limit has its
default, so the tables stay open.
"""

import time

from support.deployment import poll_until
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

limit_arguments = [] if IS_CONTROL else ["--cache-set", "max_idle_table_count=1"]
with Cluster(*FAST_STORE, "--cache-nodes", 1, *limit_arguments) as cluster:
    rows = [{"id": key, "vector": [float(key), 1.0]} for key in range(20)]
    for index in range(3):
        cluster.connect().create_table(f"t{index}", rows, primary_key="id")
    table_id = poll_until(lambda: cluster.connect().open_table("t0").describe().table_id)
    database = cluster.connect(read_timeout_s=4)
    snapshot = poll_until(lambda: database.open_table("t0").snapshot(1))
    for index in range(3):
        assert poll_until(lambda: database.open_table(f"t{index}").get([1]).num_rows)
    assert IS_CONTROL or poll_until(
        lambda: cluster.metric(cluster.caches[0], "pennon_packed_tables") >= 2, 180
    ), "fewer than 2 tables were closed within 180 s"
    for voter in cluster.catalogs[:2]:
        cluster.kill(voter)
    time.sleep(4)
    fetched_count, _ = attempt(lambda: snapshot.get([1]).num_rows)
    hit_count, _ = attempt(lambda: snapshot.search([1.0, 1.0], 3).num_rows)
    row_count = cluster.post("/v1/table/t0/count_rows", {"version": 1}, table_id=table_id).text

finish(
    (fetched_count, hit_count, row_count) == (1, 3, "20"),
    "1 fetched row, 3 hits and a row count of 20 at version 1",
    f"fetched rows: {fetched_count!r}; hits: {hit_count!r}; row count: {row_count}",
)
