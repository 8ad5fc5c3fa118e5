"""A write key starts a streamed REST upsert and a gateway PUT of a manifest, and is revoked. Rows
and a manifest that it sends seconds after every node answers it with 401 still commit; an upload
may last a day. `--control` starts both after the revocation.
"""

import http.client
import time
import urllib.parse

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, create_key, finish, ipc
from support.manifests import DELETE, FRAGMENTS, Gateway, encode_message, format_manifest_path

with Cluster(*FAST_STORE) as cluster:
    key = create_key(cluster, "tenant", "write", name="leaked")
    rows = pa.table({"id": [1, 2, 3], "text": ["a", "b", "c"]})
    for name in ("rest", "gateway"):
        cluster.post(f"/v1/table/tenant${name}/create", rows, primary_key="id").raise_for_status()
    gateway = Gateway(cluster, "tenant$gateway", key)
    manifest = gateway.read_manifest(1)
    manifest.fields = [field for field in manifest.fields if field[0] != FRAGMENTS]
    delete_all = manifest.encode_file(
        2, encode_message([(1, 1), (2, b"transaction"), (DELETE, [(2, 0)])])
    )
    put_url = gateway.client.generate_presigned_url(
        "put_object", {"Bucket": "pennon", "Key": gateway.prefix + format_manifest_path(2)}
    )

    def start_request(method, url, headers):
        url = urllib.parse.urlparse(url)
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        connection.putrequest(method, f"{url.path}?{url.query}")
        for header in headers.items():
            connection.putheader(*header)
        connection.endheaders()
        return connection

    def start_requests():
        query = "on=id&when_matched_update_all=true&when_not_matched_insert_all=true"
        upsert = start_request(
            "POST",
            f"{cluster.url}/v1/table/tenant$rest/merge_insert?{query}",
            {"x-api-key": key, "transfer-encoding": "chunked"},
        )
        put = start_request("PUT", put_url, {"content-length": len(delete_all)})
        time.sleep(1)
        return upsert, put

    def finish_request(connection, data):
        return attempt(lambda: (connection.send(data), connection.getresponse().status)[1])[0]

    connections = None if IS_CONTROL else start_requests()
    cluster.post("/v1/api-keys/leaked", method="DELETE").raise_for_status()
    time.sleep(10)
    statuses = [
        cluster.post("/v1/table/tenant$rest/describe", {}, key=key, url=node["url"]).status_code
        for node in cluster.caches
    ]
    assert statuses == [401] * 3, f"the revoked key got the statuses {statuses}"
    upsert, put = connections or start_requests()
    body = ipc(pa.table({"id": [1, 2, 3], "text": ["revoked"] * 3}))
    statuses = [
        finish_request(upsert, b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)),
        finish_request(put, delete_all),
    ]
    database = cluster.connect()
    texts = [
        database.open_table(f"tenant${name}").get(keys=[1, 2, 3])["text"].to_pylist()
        for name in ("rest", "gateway")
    ]
finish(
    texts == [["a", "b", "c"]] * 2,
    "both tables keep the texts a, b and c",
    f"the texts are {texts}; the revoked key got the statuses {statuses}",
)
