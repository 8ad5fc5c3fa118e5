# needs: minio
"""One lost reply of the store to a multipart completion fails a pylance write.

Trigger: MinIO applies the CompleteMultipartUpload of a data file that pylance uploads through the
gateway, and the node's connection closes before the reply. Nothing else fails.

Broken promises: L2 over a store with occasional errors, and "a 5xx, a lost connection or a timeout is
retried" (docs/store.md). No data is lost.

Cause: the node's conditional retry gets 412. `Upload::finish` (pennon-store/src/upload.rs) then checks
the object, but `create_from_parts` (pennon-server/src/api/s3/write.rs) calls `complete_multipart`
directly, and passes the refusal to the client, which does not retry it.

It needs MinIO in `PENNON_TEST_MINIO`. `--control` delivers the reply.
"""

import os
import subprocess
import sys
import tempfile
import threading

import pyarrow as pa
import requests
from support.deployment import Deployment, create_s3_client, poll_until, reserve_port
from support.store_proxies import HandlerProxy, ProxyHandler

port_locks, completion_paths = [], []
address = f"127.0.0.1:{reserve_port(port_locks)}"
store = {
    "endpoint": f"http://{address}",
    "region": "us-east-1",
    "access_key_id": "pennon",
    "secret_access_key": "pennon-secret",
}
os.environ["AWS_ENDPOINT_URL"] = store["endpoint"]


def drop_first_completion_reply(handler):
    if handler.command != "POST" or "uploadId=" not in handler.path:
        return False
    completion_paths.append(handler.path)
    if len(completion_paths) > 1 or "--control" in sys.argv:
        return False
    assert handler.call_store()[0] == 200
    handler.close_connection = True
    return True


def build_rows(keys):
    return pa.table({"id": keys, "payload": [os.urandom(10_000) for _ in keys]})


proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address, proxy.intercept_request = address, drop_first_completion_reply
threading.Thread(target=proxy.serve_forever, daemon=True).start()
with tempfile.TemporaryDirectory() as directory:
    variables = {"MINIO_ROOT_USER": "pennon", "MINIO_ROOT_PASSWORD": "pennon-secret"}
    minio = subprocess.Popen(
        [os.environ["PENNON_TEST_MINIO"], "server", "--quiet", "--address", address, directory],
        env=os.environ | variables | {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off"},
    )
    try:
        assert poll_until(lambda: requests.get(f"http://{address}/minio/health/cluster").ok)
        create_s3_client(store).create_bucket(Bucket="pennon")
        proxied_store = store | {"endpoint": f"http://127.0.0.1:{proxy.server_port}"}
        with Deployment(1, 1, store=proxied_store) as cluster:
            table = cluster.connect().create_table("t", build_rows([0]), "id")
            try:
                table.snapshot().to_lance().insert(build_rows(range(1, 4000)))
            except OSError as error:
                assert completion_paths
                print("the append failed:", error)
                sys.exit(3)
            assert completion_paths
            assert table.describe().row_count == 4000
    finally:
        minio.kill()
        minio.wait()
