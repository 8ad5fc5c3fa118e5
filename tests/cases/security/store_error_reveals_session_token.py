"""The store refuses a node's requests with a body that repeats the request's access key id,
signature and session token, as S3's SignatureDoesNotMatch does. A tenant's key then gets all three
in its errors. With --control the store's body has only the code.
"""

import re

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    get_location,
)
from support.lance_clients import connect_s3
from support.store_proxies import start_store_proxy

SESSION_TOKEN = "test-session-token-" + "0123456789" * 80
secrets = {"session token": {SESSION_TOKEN}, "access key id": set(), "signature": set()}


def refuse_request(method, path, body, headers):
    access_key_id, signature = re.search(
        r"Credential=([^/]+)/.*Signature=(\w+)", headers["authorization"]
    ).groups()
    secrets["access key id"].add(f"AWSAccessKeyId>{access_key_id}")
    secrets["signature"].add(signature)
    details = (
        f"<AWSAccessKeyId>{access_key_id}</AWSAccessKeyId><SignatureProvided>{signature}</SignatureProvided>"
        f"<CanonicalRequest>{method}\nx-amz-security-token:{headers['x-amz-security-token']}</CanonicalRequest>"
    )
    return (
        403,
        [],
        f"<Error><Code>SignatureDoesNotMatch</Code>{'' if IS_CONTROL else details}</Error>".encode(),
    )


with Cluster(*SMALL_CLUSTER) as cluster:
    store = cluster.ready["store"]
    environment = [
        "env",
        f"AWS_ACCESS_KEY_ID={store['access_key_id']}",
        f"AWS_SECRET_ACCESS_KEY={store['secret_access_key']}",
        f"AWS_SESSION_TOKEN={SESSION_TOKEN}",
    ]
    proxy = start_store_proxy(
        cluster, cluster.caches[0], "--store-use-environment-credentials", prefix=environment
    )
    call_route(cluster, "create", pa.table({"id": [1]}))
    api_key = cluster.post(
        "/v1/api-keys", {"name": "writer", "namespace": [], "permission": "write"}
    ).json()["api_key"]
    table, location = cluster.connect(api_key).open_table("t"), get_location(cluster)
    gateway = connect_s3(
        cluster.post("/v1/table/t/describe", {}, key=api_key).json()["storage_options"]
    )
    read_key = cluster.post(
        "/v1/api-keys", {"name": "reader", "namespace": [], "permission": "read"}
    ).json()["api_key"]
    read_gateway = connect_s3(
        cluster.post("/v1/table/t/describe", {}, key=read_key).json()["storage_options"]
    )
    proxy.intercept = refuse_request
    calls = {
        "REST insert": lambda: (
            cluster.post("/v1/table/t/insert", pa.table({"id": [2]}), key=api_key).text
        ),
        "native append": lambda: table.append([{"id": 3}]),
        "gateway PUT": lambda: gateway.put_object(
            Bucket=store["bucket"], Key=f"{location}/data/new.lance", Body=b"0"
        ),
        "gateway GET, read key": lambda: read_gateway.get_object(
            Bucket=store["bucket"], Key=f"{location}/data/absent.lance"
        ),
        "gateway LIST, read key": lambda: read_gateway.list_objects_v2(
            Bucket=store["bucket"], Prefix=f"{location}/_indices/"
        ),
    }
    messages = {name: str(attempt(call)[0]) for name, call in calls.items()}
    print({name: message[:160] for name, message in messages.items()})
actual = {
    name: [kind for kind, values in secrets.items() if any(value in message for value in values)]
    for name, message in messages.items()
}
finish(not any(actual.values()), "no part of the store's credentials in a client's error", actual)
