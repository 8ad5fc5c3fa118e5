"""The repeat of an overwrite that has landed gets 400.

Trigger: before the repeat, another overwrite gives the table a primary key on a column that has a type in the
first request that no key can have. `--control` gives it no key.
Broken: W11 (a repeat gets the first outcome, also after an overwrite) and W12.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

ROWS = pa.table({"id": [1.0]})

with Cluster(*SMALL_CLUSTER) as cluster:
    transaction_id = cluster.post("/v1/transaction-id").json()["transaction_id"]
    query = {"mode": "overwrite", "transaction_id": transaction_id}
    call_route(cluster, "create", ROWS, **query)
    primary_key = None if IS_CONTROL else "id"
    call_route(cluster, "create", pa.table({"id": [1]}), mode="overwrite", primary_key=primary_key)
    response = cluster.post("/v1/table/t/create", ROWS, **query)
finish(response.ok, 200, response.status_code if response.ok else response.text)
