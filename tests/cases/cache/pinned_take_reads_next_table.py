"""Two REST takes name one version of one table name, and a rebuilt table is renamed to that name
between them. The second returns the other table's row, although a write with that base version is
refused. With --control the take also sends `table_id`.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    database.create_table("t", [{"id": 1}], primary_key="id")
    database.create_table("rebuilt", [{"id": 101}], primary_key="id")
    first = cluster.post("/v1/table/t/take", {"row_ids": [0]})
    body = {"row_ids": [0], "version": int(first.headers["x-pennon-version"])}
    call_route(cluster, "rename", {"new_table_name": "backup"})
    call_route(cluster, "rename", {"new_table_name": "t"}, name="rebuilt")
    second = cluster.post(
        "/v1/table/t/take",
        body,
        **({"table_id": first.headers["x-pennon-table-id"]} if IS_CONTROL else {}),
    )
    actual = (
        pa.ipc.open_stream(second.content).read_all()["id"].to_pylist()
        if second.ok
        else second.status_code
    )
finish(actual in ([1], 400, 404, 409), "the ids [1] of the pinned version, or a refusal", actual)
