# expected-failure: strict
"""A Lance client reads, appends to and drops the absent root table ["a$b"]. Each call reaches table
`b` of namespace `a`. With --control the absent table is ["a_b"].
"""

import lance_namespace
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    ipc,
)
from support.lance_clients import connect_namespace, open_dataset

NAME = "a_b" if IS_CONTROL else "a$b"

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.post("/v1/namespace/a/create", {}).raise_for_status()
    call_route(cluster, "create", pa.table({"id": [1]}), name="a$b")
    namespace = connect_namespace(cluster)
    print(
        "read:",
        format_result(attempt(lambda: open_dataset(cluster, NAME).to_table().to_pylist())[0]),
    )

    def insert():
        return namespace.insert_into_table(
            lance_namespace.InsertIntoTableRequest(id=[NAME]), ipc(pa.table({"id": [2]}))
        )

    print("insert:", format_result(attempt(insert)[0]))
    actual = {"row_count": call_route(cluster, "count_rows", name="a$b")}
    print(
        "drop:",
        format_result(
            attempt(lambda: namespace.drop_table(lance_namespace.DropTableRequest(id=[NAME])))[0]
        ),
    )
    actual["exists"] = cluster.post("/v1/table/a$b/describe", {}).ok
expected = {"row_count": 1, "exists": True}
finish(actual == expected, f"table b of namespace a is unchanged: {expected}", actual)
