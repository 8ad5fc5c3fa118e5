"""An admin key starts `create?mode=overwrite` and pauses its body. Its namespace is dropped, which
revokes it, and is created again for another tenant. The rest of the body then replaces that
tenant's table, although no key may work in a later namespace of that name. `--control` sends the
whole request after the revocation.
"""

import http.client
import time
import urllib.parse

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, create_key, finish, ipc

with Cluster(*FAST_STORE) as cluster:
    old_key = create_key(cluster, "tenant", "admin")
    body = ipc(pa.table({"id": [666], "text": ["written with the revoked key"]}))
    connection = http.client.HTTPConnection(urllib.parse.urlparse(cluster.url).netloc, timeout=30)

    def start_request():
        connection.putrequest("POST", "/v1/table/tenant$memories/create?mode=overwrite")
        connection.putheader("x-api-key", old_key)
        connection.putheader("content-length", len(body))
        connection.endheaders(body[:4])
        time.sleep(1)

    if not IS_CONTROL:
        start_request()
    cluster.post("/v1/namespace/tenant/drop", {}).raise_for_status()
    new_key = create_key(cluster, "tenant", "admin")
    rows = pa.table({"id": [1, 2, 3], "text": ["a", "b", "c"]})
    cluster.post(
        "/v1/table/tenant$memories/create", rows, key=new_key, primary_key="id"
    ).raise_for_status()
    time.sleep(3)
    statuses = [
        cluster.post(
            "/v1/table/tenant$memories/describe", {}, key=old_key, url=node["url"]
        ).status_code
        for node in cluster.caches
    ]
    assert statuses == [401] * 3, f"the revoked key got the statuses {statuses}"
    if IS_CONTROL:
        start_request()
    reply, _ = attempt(
        lambda: (connection.send(body[4:]), connection.getresponse().read().decode()[:160])[1]
    )
    take = cluster.post("/v1/table/tenant$memories/take", {"row_ids": [0, 1, 2]}, key=new_key)
    actual_rows = pa.ipc.open_stream(take.content).read_all().select(["id", "text"]).to_pylist()
finish(
    actual_rows == rows.to_pylist(),
    f"the new tenant's table has {rows.to_pylist()}",
    f"it has {actual_rows}; the revoked key got {reply}",
)
