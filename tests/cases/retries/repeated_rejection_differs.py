"""A write is rejected, its table is then dropped or overwritten, and the write is repeated with its
transaction_id. The repeat must get the first outcome, but the retryable `Conflict` of a REST write
that an overwrite interrupted becomes the non-retryable `InvalidInput`.
"""

import time

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish, ipc

is_control = IS_CONTROL

with Cluster(*FAST_STORE) as cluster:
    database, kinds = cluster.connect(), {}
    table, transaction_id = (
        database.create_table("native", [{"id": 1, "value": 1}], "id"),
        database.create_transaction_id(),
    )
    table.upsert([{"id": 1, "value": 2}])

    def upsert_row():
        return attempt(
            lambda: table.upsert([{"id": 1, "value": 3}], 1, transaction_id=transaction_id)
        )[0].kind

    kinds["native"] = [upsert_row()]
    if not is_control:
        database.drop_table("native")
    kinds["native"].append(upsert_row())

    database.create_table("rest", [{"id": 1}], "id")
    body, transaction_id = ipc(pa.table({"id": [2]})), database.create_transaction_id()

    def stream_body():
        yield body[:-30]
        time.sleep(1)
        if not is_control:
            cluster.post(
                "/v1/table/rest/create", pa.table({"id": [9]}), mode="overwrite"
            ).raise_for_status()
        yield body[-30:]

    kinds["rest"] = [
        cluster.post("/v1/table/rest/insert", data, transaction_id=transaction_id)
        .json()
        .get("kind")
        for data in (stream_body(), body)
    ]
    finish(
        all(first == repeat for first, repeat in kinds.values()),
        "each repeat has the kind of the first outcome",
        kinds,
    )
