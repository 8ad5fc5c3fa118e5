"""A REST upsert is repeated with its transaction id after its table was dropped. The reply lacks
`num_updated_rows` and `num_inserted_rows`.

Promise: W11. With --control the table is kept.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    call_route,
    finish,
    restart_cache_nodes,
)

with Cluster(*SMALL_CLUSTER) as cluster:
    call_route(cluster, "create", pa.table({"id": [0]}), primary_key="id")
    query = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
    query |= cluster.post("/v1/transaction-id").json()

    def upsert_rows():
        return call_route(cluster, "merge_insert", pa.table({"id": [0, 1, 2]}), **query)

    first_reply = upsert_rows()
    assert (first_reply["num_updated_rows"], first_reply["num_inserted_rows"]) == (1, 2)
    if not IS_CONTROL:
        call_route(cluster, "drop")
    replies = [upsert_rows()]
    restart_cache_nodes(cluster)
    replies.append(upsert_rows())
finish(replies == [first_reply] * 2, [first_reply] * 2, replies)
