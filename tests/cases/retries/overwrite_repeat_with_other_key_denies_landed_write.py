"""A REST `create?mode=overwrite` lands with an admin key and is repeated with a write key, or the reverse.

The repeat gets InvalidInput, which tells the caller to overwrite again under a new transaction id.
--control repeats it with the same key.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, create_key, finish


def create_table(key, mode="overwrite", value=1):
    query = {"mode": mode, "transaction_id": transaction_id}
    return cluster.post("/v1/table/tenant$t/create", pa.table({"id": [value]}), key=key, **query)


with Cluster(*SMALL_CLUSTER) as cluster:
    database, write_key, statuses = cluster.connect(), create_key(cluster, "tenant", "write"), []
    for first_key, second_key in [(write_key, cluster.key), (cluster.key, write_key)]:
        transaction_id = database.create_transaction_id()
        create_table(first_key).raise_for_status()
        database.open_table("tenant$t").append([{"id": 2}])
        statuses += [
            create_table(first_key if IS_CONTROL else second_key).status_code,
            create_table(second_key, value=3).status_code,
        ]
        assert cluster.post("/v1/table/tenant$t/count_rows", {}).json() == 2
finish(statuses == [200, 400] * 2, "200 for each repeat, and 400 for other rows", statuses)
