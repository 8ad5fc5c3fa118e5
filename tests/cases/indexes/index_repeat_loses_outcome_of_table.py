"""REST repeats of index changes do not get their first outcome once the name has another table or none. A
drop that got 404 for a missing table later removes an index of the new table, and a `create_index` that has
landed is refused after a drop or an overwrite of its table. The control sends no repeat.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

rows = pa.table({"id": [1]})
INDEX = {"column": "id", "index_type": "BTREE"}
REQUESTS = [
    ("later/index/id_idx/drop", {}),
    ("dropped/create_index", INDEX),
    ("overwritten/create_index", INDEX),
]

with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    for name in ["dropped", "overwritten"]:
        database.create_table(name, rows)
    ids = [cluster.post("/v1/transaction-id").json()["transaction_id"] for _ in REQUESTS]

    def send_requests():
        return [
            cluster.post(f"/v1/table/{route}", body, transaction_id=id).status_code
            for (route, body), id in zip(REQUESTS, ids, strict=True)
        ]

    first_statuses = send_requests()
    assert first_statuses == [404, 200, 200], first_statuses
    table = database.create_table("later", rows)
    table.create_index("id", "BTREE")
    database.drop_table("dropped")
    call_route(cluster, "create", rows, name="overwritten", mode="overwrite")
    statuses = first_statuses if IS_CONTROL else send_requests()
    actual = statuses, [index.name for index in table.list_indexes()]
expected = first_statuses, ["id_idx"]
finish(actual == expected, expected, actual)
