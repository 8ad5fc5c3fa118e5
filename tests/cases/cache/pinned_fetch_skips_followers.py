# expected-failure: race
# load: timed
"""A cache node has a table open, and loses its link to the leader only. A commit lands through
another node, and 1 s later a REST `take` pins that version on the first node. It waits for a read
barrier and fails with 503, although both followers have applied the version. With --control the
link is cut after the commit.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.network import require_condition, start_cluster

import pennon


def take_values(version):
    body = {"keys": [1], "table_id": table_id, "version": version}
    response = cluster.api.send("t/take", body, replica.url)
    return pa.ipc.open_stream(response.content).read_all()["value"].to_pylist()


with start_cluster(cache_count=2, store_latency_ms=(0, 0)) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    table_id, primary = table.describe().table_id, cluster.get_primary("t")
    (replica,) = (node for node in cluster.caches if node is not primary)
    table = pennon.connect(primary.url, cluster.api.api_key).open_table("t")
    require_condition(lambda: table.upsert([{"id": 1, "value": 1}]), "the table accepts commits")
    time.sleep(2)
    require_condition(lambda: take_values(1) == [0], "the replica has opened the table")
    leader = cluster.get_leader()
    if not IS_CONTROL:
        cluster.cut([replica], [leader])
    commit = require_condition(lambda: table.upsert([{"id": 1, "value": 7}]), "the upsert commits")
    cluster.cut([replica], [leader])
    time.sleep(1)
    values, duration_s = attempt(lambda: take_values(commit.version))

finish(
    values == [7] and duration_s < 1,
    f"[7] at version {commit.version} within 1 s",
    f"{format_result(values)} after {duration_s:.2f} s",
)
