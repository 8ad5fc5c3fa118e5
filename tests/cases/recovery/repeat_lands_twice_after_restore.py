"""An append lands and is archived. The catalog is restored, and the append is repeated with its
transaction id within 120 s. It lands a second time, so the history lists the id twice and the rows
are duplicated. With --control every node restarts on its disk instead.
"""

import json

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1) as cluster:
    cluster.connect().create_table("events", pa.table({"amount": [0]}))
    transaction_id = cluster.post("transaction-id").json()["transaction_id"]

    def send_append():
        return cluster.post(
            "table/events/insert", pa.table({"amount": [100]}), transaction_id=transaction_id
        )

    assert send_append().ok
    cluster.require_command("archive")
    if IS_CONTROL:
        cluster.stop(*cluster.voters, *cluster.caches)
        cluster.start(*cluster.voters, *cluster.caches)
        cluster.require_ready()
    else:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    reply = send_append()
    amounts = cluster.connect().open_table("events").take(list(range(10)))["amount"].to_pylist()
    history = json.loads(cluster.require_command("history", "events", "--json"))
    versions = [entry["version"] for entry in history if entry["transaction_id"] == transaction_id]
    finish(
        amounts == [0, 100],
        "the amounts are [0, 100], and one version has the transaction id",
        f"the repeat got {reply.status_code} {reply.text[:100]}; the amounts are {amounts}; versions {versions} have the id",
    )
