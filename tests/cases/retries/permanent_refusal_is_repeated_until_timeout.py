"""A write has a `transaction_id`, and its JSON body exceeds 8 MiB or its key may only read.

It gets OutcomeUnknown instead of LimitExceeded or PermissionDenied, so its caller repeats it until the id
expires. --control passes no id.
"""

import time

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, create_key, finish


def repeat_request(send_request):
    transaction_id = None if IS_CONTROL else database.create_transaction_id()
    deadline = time.monotonic() + 10
    while (
        kind := send_request(transaction_id)
    ) == "OutcomeUnknown" and time.monotonic() < deadline:
        time.sleep(0.5)
    return kind


with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect(create_key(cluster, "tenant", "read"))
    cluster.connect().create_table("tenant$t", [{"id": "a"}], "id")
    table, body = database.open_table("tenant$t"), {"keys": ["x" * 1000] * 9000}
    path = "/v1/table/tenant$t/delete_rows"
    kinds = [
        repeat_request(lambda id: cluster.post(path, body, transaction_id=id).json()["kind"]),
        repeat_request(
            lambda id: attempt(lambda: table.append([{"id": "b"}], transaction_id=id))[0].kind
        ),
    ]
expected_kinds = ["LimitExceeded", "PermissionDenied"]
finish(kinds == expected_kinds, expected_kinds, kinds)
