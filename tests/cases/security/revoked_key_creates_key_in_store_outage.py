"""During a store outage, a tenant's admin key asks for a new API key and drops a table. The
operator revokes the admin key, and sees no other key and the table intact. When the store returns,
both commands take effect, so the holder of the revoked key has a new admin key.

S3 and A5. Only the cache node checks the key (`execute_command` in api/authorize.rs). The command
then waits for the ownership lease (`run_under_lease`), which a revocation does not need, and is
retried with no further check. `apply_command` has the key's hash, and does not check that it
exists.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import requests
from support.harness import IS_CONTROL, finish
from support.network import RESET, start_cluster

OWNERSHIP_LEASE_S = 8


def send_request(method, path, body=None, key=None):
    headers = {"x-api-key": key or cluster.api.api_key}
    url = cluster.api.urls[0] + path
    return requests.request(method, url, json=body, headers=headers, timeout=30)


def create_admin_key(name, key=None):
    grant = {"name": name, "namespace": ["tenant"], "permission": "admin"}
    return send_request("POST", "/v1/api-keys", grant, key)


def read_state():
    keys = send_request("GET", "/v1/api-keys").json()["api_keys"]
    return {"keys": [key["name"] for key in keys], "tables": database.list_tables()}


with start_cluster() as cluster, ThreadPoolExecutor(2) as executor:
    database = cluster.api.connect()
    database.create_namespace("tenant")
    database.create_table("tenant$t", [{"id": 0}])
    key = create_admin_key("revoked").json()["api_key"]
    if not IS_CONTROL:
        cluster.cut(cluster.voters, [cluster.store], RESET)
        time.sleep(OWNERSHIP_LEASE_S + 1)
    replies = [
        executor.submit(create_admin_key, "successor", key),
        executor.submit(send_request, "POST", "/v1/table/tenant$t/drop", {}, key),
    ]
    time.sleep(1)
    send_request("DELETE", "/v1/api-keys/revoked").raise_for_status()
    state_after_revocation = read_state()
    cluster.heal()
    statuses = [reply.result().status_code for reply in replies]
    final_state = read_state()
    finish(
        final_state == state_after_revocation,
        f"no change after the revocation: {state_after_revocation}",
        f"statuses {statuses}, {final_state}",
    )
