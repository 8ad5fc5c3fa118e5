"""Another client adds a map column. A handle from before that upserts a dict into it, with a new
`transaction_id`. The valid write is refused with "transaction id ... was already used", and so is
each repeat. The control passes no `transaction_id`, and lands.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    table = database.create_table("t", [{"id": 1}], primary_key="id")
    open_dataset(cluster).add_columns(pa.field("labels", pa.map_(pa.string(), pa.string())))
    transaction_id = None if IS_CONTROL else database.create_transaction_id()
    rows = [{"id": 1, "labels": {"team": "a"}}]
    result, _ = attempt(lambda: table.upsert(rows, transaction_id=transaction_id))
finish(not isinstance(result, Exception), "the upsert lands", format_result(result))
