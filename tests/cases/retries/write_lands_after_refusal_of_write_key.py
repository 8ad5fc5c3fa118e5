"""Requests with a transaction id are refused, for a write key of another namespace or for the size of a
Lance transaction. Each lands when it is repeated with the root key on a larger node.
--control repeats them under their first conditions.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, attempt, create_key, finish

ROWS, PADDING = pa.table({"id": [1]}), [0] * 2_000_000


def send_request(route, body, key=None, **query):
    response = cluster.post(f"/v1/table/{route}", body, key=key, **query)
    return "landed" if response.ok else response.json()["kind"]


def send_requests(key, memory_mib):
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0], "--memory-bytes", str(memory_mib * MIB))
    table = cluster.connect().open_table("native")
    operation = lance.LanceOperation.Delete([], PADDING, "true")
    transaction = lance.Transaction(1, operation)
    result, _ = attempt(lambda: table.commit(transaction, transaction_id=ids[0]))
    fields = {"read_version": 1, "removed_fragment_ids": [0]}
    body = {"transaction": fields, "transaction_id": ids[1], "context": PADDING[:500_000]}
    return [
        getattr(result, "kind", result),
        send_request("t/commit_transaction", body),
        send_request("t/insert", ROWS, key, transaction_id=ids[2]),
        send_request("new/create", ROWS, key, transaction_id=ids[3]),
        send_request("t/drop", {}, key, transaction_id=ids[4]),
    ]


with Cluster(*SMALL_CLUSTER) as cluster:
    database, other_key = cluster.connect(), create_key(cluster, "other", "write")
    for name in ["t", "native"]:
        database.create_table(name, ROWS)
    ids = [database.create_transaction_id() for _ in range(5)]
    expected_outcomes = ["LimitExceeded"] * 2 + ["PermissionDenied"] * 3
    assert (outcomes := send_requests(other_key, 128)) == expected_outcomes, outcomes
    outcomes = send_requests(other_key, 128) if IS_CONTROL else send_requests(cluster.key, 2048)
finish(outcomes == expected_outcomes, expected_outcomes, outcomes)
