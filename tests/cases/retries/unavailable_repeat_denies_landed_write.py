"""Writes land, and are repeated with their transaction ids over REST while the catalog is down, and
through a second native client while the cache node is down. Each repeat gets Unavailable, which means
that no attempt can land, so its caller may send the rows again with a new id. --control kills no node.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

ROWS = pa.table({"id": [1]})


def send_request(route, body, **query):
    reply = cluster.post(f"/v1/table/t/{route}", body, **query).json()
    return reply.get("version") or reply["kind"]


def send_writes(table, has_outage=False):
    transaction = {"read_version": 1, "removed_fragment_ids": [0]}
    if has_outage:
        cluster.kill(cluster.catalogs[0])
        assert send_request("insert", ROWS) == "Unavailable"
    outcomes = [
        send_request("insert", ROWS, transaction_id=ids[1]),
        send_request("commit_transaction", {"transaction": transaction, "transaction_id": ids[2]}),
    ]
    if has_outage:
        cluster.kill(cluster.caches[0])
    result, _ = attempt(lambda: table.append(ROWS, transaction_id=ids[0]).version)
    return [*outcomes, getattr(result, "kind", result)]


with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    ids = [database.create_transaction_id() for _ in range(3)]
    versions = send_writes(database.create_table("t", ROWS))
    assert versions == [2, 3, 4], versions
    second_table = cluster.connect(write_timeout_s=8).open_table("t")
    outcomes = send_writes(second_table, has_outage=not IS_CONTROL)
expected_outcomes = versions if IS_CONTROL else ["OutcomeUnknown"] * 3
finish(outcomes == expected_outcomes, expected_outcomes, outcomes)
