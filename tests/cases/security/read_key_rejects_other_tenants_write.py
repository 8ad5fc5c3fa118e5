"""A read key sends a native append or a REST drop with the transaction id of another namespace's write.

Its refusal becomes the outcome of the id, so that write fails. --control gives the read key another id.
"""

from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    create_key,
    finish,
    format_result,
)

ROWS, failures = [{"id": 1}], {}
with Cluster(*SMALL_CLUSTER) as cluster:
    read_key, write_key = (
        create_key(cluster, "other", "read"),
        create_key(cluster, "tenant", "write"),
    )
    database = cluster.connect()
    database.create_table("other$t", ROWS)
    table = cluster.connect(write_key).create_table("tenant$t", ROWS)
    other_table = cluster.connect(read_key).open_table("other$t")
    for name, send_request in {
        "native": lambda id: attempt(lambda: other_table.append(ROWS, transaction_id=id)),
        "REST": lambda id: cluster.post(
            "/v1/table/other$t/drop", {}, key=read_key, transaction_id=id
        ),
        "missing table": lambda id: cluster.post(
            "/v1/table/other$missing/lease/release",
            {"lease_id": 1},
            key=read_key,
            transaction_id=id,
        ),
    }.items():
        transaction_id = database.create_transaction_id()
        send_request(database.create_transaction_id() if IS_CONTROL else transaction_id)
        result, _ = attempt(lambda: table.append(ROWS, transaction_id=transaction_id))
        if isinstance(result, Exception):
            failures[name] = format_result(result)
finish(not failures, "each write lands", failures)
