"""A pylance append sends `version/create` to a node that must ask a slow peer for the staged
manifest, as behind a load balancer. Its API key is revoked meanwhile. The commit is sent to the
catalog about a second after the revocation was acknowledged, and lands.
With --control the key is revoked before the request.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
import pyarrow as pa
import requests
from lance.namespace import RestNamespace
from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster


def send_request(method, path, body=None):
    headers = {"x-api-key": cluster.api.api_key}
    response = requests.request(method, other.url + path, json=body, headers=headers, timeout=30)
    response.raise_for_status()
    return response.json()


class BalancedNamespace(RestNamespace):
    def create_table_version(self, request):
        body = {name: value for name, value in dict(request).items() if value is not None}
        url, headers = f"{committer.url}/v1/table/tenant$t/version/create", {"x-api-key": key}
        if IS_CONTROL:
            send_request("DELETE", "/v1/api-keys/writer")
        cluster.cut([committer], [gateway])
        with ThreadPoolExecutor(1) as executor:
            reply = executor.submit(requests.post, url, json=body, headers=headers, timeout=60)
            time.sleep(0.2)
            if not IS_CONTROL:
                send_request("DELETE", "/v1/api-keys/writer")
            observations["version after the revocation"] = table.snapshot().version
            time.sleep(0.8)
            cluster.heal()
            observations["status"] = reply.result().status_code
        raise lance_namespace.InvalidInputError("the test has the outcome")


with start_cluster() as cluster:
    gateway, committer, other = cluster.caches
    database, observations = cluster.api.connect(), {}
    database.create_namespace("tenant")
    table = database.create_table("tenant$t", [{"id": 0}])
    grant = {"name": "writer", "namespace": ["tenant"], "permission": "write"}
    key = send_request("POST", "/v1/api-keys", grant)["api_key"]
    namespace = BalancedNamespace(**{"uri": gateway.url, "header.x-api-key": key})
    options = {"mode": "append", "namespace_client": namespace, "table_id": ["tenant", "t"]}
    attempt(lambda: lance.write_dataset(pa.table({"id": [1]}), **options))
    assert observations["version after the revocation"] == 1, observations
    observations["final version"] = table.snapshot().version
    finish(
        observations["final version"] == 1, "401, and the table stays at version 1", observations
    )
