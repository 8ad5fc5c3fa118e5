"""`set_ttl` is refused for a missing column, and a delayed copy lands once the column exists. The repeat of one
that has landed is refused after a drop of the column. The same holds for the repeats of index requests.
The control sends no repeat.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

rows = pa.table({"id": [1], "time": pa.array([2**40], pa.timestamp("ms"))})

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", rows, primary_key="id")
    requests = [
        ("set_ttl", {"column": "later", "ttl_s": 10**9}),
        ("set_ttl", {"column": "time", "ttl_s": 10**9}),
        ("create_index", {"column": "later", "index_type": "BTREE"}),
        ("create_index", {"column": "id", "index_type": "BTREE"}),
        ("index/other_idx/drop", {}),
    ]
    ids = [cluster.post("/v1/transaction-id").json()["transaction_id"] for _ in requests]

    def send_requests():
        return [
            cluster.post(f"/v1/table/t/{route}", body, transaction_id=id).status_code
            for (route, body), id in zip(requests, ids, strict=True)
        ]

    first_statuses = send_requests()
    table.add_columns(pa.field("later", pa.timestamp("ms")))
    table.snapshot().to_lance().drop_columns(["time"])
    if table.list_indexes():
        table.drop_index("id_idx")
    table.create_index("id", "BITMAP", name="other_idx")
    statuses = first_statuses if IS_CONTROL else send_requests()
    names = [index.name for index in table.list_indexes()]
finish(
    [status == 200 for status in first_statuses] == [False, True, False, True, False]
    and (statuses, names) == (first_statuses, ["other_idx"]),
    "each repeat gets its first outcome, and only other_idx exists",
    (first_statuses, statuses, names),
)
