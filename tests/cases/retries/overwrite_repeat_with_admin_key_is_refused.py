"""A REST `create?mode=overwrite` with a write key and a transaction id gets 403. Its repeat with an admin
key gets InvalidInput instead of landing or getting the first outcome. --control starts with a read key.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, create_key, finish

ROWS = pa.table({"id": [1]})
with Cluster(*SMALL_CLUSTER) as cluster:
    first_key = create_key(cluster, "tenant", "read" if IS_CONTROL else "write")
    database = cluster.connect()
    database.create_table("tenant$t", ROWS)
    query = {"mode": "overwrite", "transaction_id": database.create_transaction_id()}
    statuses = [
        cluster.post("/v1/table/tenant$t/create", ROWS, key=key, **query).status_code
        for key in (first_key, cluster.key)
    ]
finish(statuses[1] in (200, 403), "the repeat lands, or gets the first outcome", statuses)
