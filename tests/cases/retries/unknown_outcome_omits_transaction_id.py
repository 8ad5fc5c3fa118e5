"""A cache node loses the catalog during a REST request without a `transaction_id`. The `create` of a
table or a namespace gets `OutcomeUnknown` without the id that the node chose, so it cannot be
repeated. In the control the client chooses the id.
"""

import re

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.tcp_proxies import start_catalog_proxy

REQUESTS = {"table": pa.table({"id": [1]}), "namespace": {}}

failures = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    proxy = start_catalog_proxy(cluster)
    for kind, body in REQUESTS.items():
        assert wait_until(lambda: cluster.post("/v1/table", method="GET").ok, 60)
        path = f"/v1/{kind}/delayed_{kind}/create"
        query = {"transaction_id": cluster.connect().create_transaction_id()} if IS_CONTROL else {}
        proxy.release_event.clear()
        proxy.is_delayed = lambda data: f"delayed_{kind}".encode() in data
        reply = cluster.post(path, body, **query).json()
        assert reply["kind"] == "OutcomeUnknown", reply
        proxy.release_event.set()
        query.update(re.findall(r"(transaction_id)=([\w-]+)", reply["message"]))
        if not query or not wait_until(lambda: cluster.post(path, body, **query).ok, 60):
            failures[kind] = reply["message"]
finish(not failures, "each request can be repeated with its id", failures)
