"""A write lands, and a second native client repeats it with its transaction id. The repeat gets an error
that means "the write never lands":
1. an append, after the API key was revoked: Unauthenticated. writes.md exempts only an HTTP repeat.
2. a bulk `table.commit`, on a node with less memory_bytes: LimitExceeded, so its caller splits and resends it.
The first client gets OutcomeUnknown for the same repeats.

A node checks the key and the size before it looks up the outcome.

--control revokes no key, and restarts the node with the same memory_bytes.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import open_dataset


def get_outcome(write):
    result, _ = attempt(write)
    return getattr(result, "kind", result)


with Cluster(*SMALL_CLUSTER) as cluster:
    database, keys = cluster.connect(), np.arange(600_000)
    table = database.create_table("t", pa.table({"id": keys, "value": keys}), "id")
    dataset, keys = open_dataset(cluster), np.random.default_rng(0).permutation(keys)
    rows = pa.table({"id": keys, "value": -keys}, dataset.schema)
    transaction, _ = dataset.merge_insert("id").when_matched_update_all().execute_uncommitted(rows)
    commit_id = database.create_transaction_id()
    assert table.commit(transaction, transaction_id=commit_id) == 2

    key = cluster.post(
        "/v1/api-keys", {"name": "job", "namespace": [], "permission": "write"}
    ).json()
    databases = [cluster.connect(key["api_key"]) for _ in range(2)]
    tables, append_id = (
        [it.open_table("t") for it in databases],
        databases[0].create_transaction_id(),
    )
    rows = pa.table({"id": [-1]})
    assert tables[0].append(rows, transaction_id=append_id).version == 3
    if not IS_CONTROL:
        cluster.post("/v1/api-keys/job", method="DELETE").raise_for_status()
    appends = [
        get_outcome(lambda: it.append(rows, transaction_id=append_id).version) for it in tables
    ]

    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0], "--memory-bytes", str((1024 if IS_CONTROL else 256) * MIB))
    tables = [table, cluster.connect().open_table("t")]
    commits = [
        get_outcome(lambda: it.commit(transaction, transaction_id=commit_id)) for it in tables
    ]
finish(
    set(appends) <= {3, "OutcomeUnknown"} and set(commits) <= {2, "OutcomeUnknown"},
    "the version or OutcomeUnknown for [first client, second client]",
    {"append": appends, "commit": commits},
)
