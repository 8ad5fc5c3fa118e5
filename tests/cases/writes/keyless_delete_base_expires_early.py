"""A table that pylance created has no primary key and no stable row ids, and a short retention. A
snapshot that is a few seconds old deletes a row that nobody has touched, and gets `Conflict`: "base
version is too old".
"""

import time

import lance
import lance_namespace
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import keep_row_addresses

with Cluster(*SMALL_CLUSTER, "--cache-set", "history_s=1") as cluster:
    properties = {"uri": cluster.url, "header.x-api-key": cluster.key}
    namespace = lance_namespace.connect("rest", properties)
    lance.write_dataset(
        keep_row_addresses(pa.table({"id": [0]})), namespace_client=namespace, table_id=["t"]
    )
    table = cluster.connect().open_table("t")
    if not IS_CONTROL:
        cluster.cli("retention", "t", "1").check_returncode()
    time.sleep(1.5)
    table.append([{"id": 1}])
    snapshot = table.snapshot()
    for key in range(2, 11):
        table.append([{"id": key}])
        time.sleep(1)
    outcome, _ = attempt(lambda: snapshot.delete(row_ids=[0]))
    finish(not isinstance(outcome, Exception), "the delete lands", format_result(outcome))
