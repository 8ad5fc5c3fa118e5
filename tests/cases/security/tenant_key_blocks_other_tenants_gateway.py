"""The admin of one namespace creates an API key whose hash starts with the 12 bytes that another
tenant's gateway access key id shows. Every gateway request of that tenant's key then fails, also
with new credentials. With --control the hash is random.
"""

import base64
import contextlib
import os
import socket
import socketserver
import threading
import time

import lance
import lance_namespace
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish

KEY_NAME = b"second-key-of-tenant-b"


class HashReplacingProxy(socketserver.BaseRequestHandler):
    """Replaces the hash in the request of `pennon keys create`. It precedes the name and its one-byte length."""

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source is self.request and (index := data.find(KEY_NAME)) >= 33:
                    data = data[: index - 33] + key_hash + data[index - 1 :]
                    replaced_event.set()
                destination.sendall(data)

    def handle(self):
        with socket.create_connection(
            ("127.0.0.1", int(node["rpc_address"].split(":")[1]))
        ) as connection:
            threading.Thread(
                target=self.forward_bytes, args=(connection, self.request), daemon=True
            ).start()
            self.forward_bytes(self.request, connection)


def create_key(namespace, permission):
    cluster.post(f"/v1/namespace/{namespace}/create", {}).raise_for_status()
    return cluster.post(
        "/v1/api-keys", {"name": namespace, "namespace": [namespace], "permission": permission}
    ).json()["api_key"]


def scan_table():
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": reader_key}
    )
    return (
        lance.dataset(namespace_client=namespace, table_id=["a", "t"]).to_table()["id"].to_pylist()
    )


server, replaced_event = (
    socketserver.ThreadingTCPServer(("127.0.0.1", 0), HashReplacingProxy),
    threading.Event(),
)
server.daemon_threads, proxy_address = True, f"127.0.0.1:{server.server_address[1]}"
threading.Thread(target=server.serve_forever, daemon=True).start()
with Cluster(*SMALL_CLUSTER) as cluster:
    node = cluster.caches[0]
    cluster.kill(node)
    cluster.start(node, "--advertised-rpc-address", proxy_address)
    reader_key, admin_key = create_key("a", "read"), create_key("b", "admin")
    call_route(cluster, "create", pa.table({"id": [1]}), name="a$t")
    assert scan_table() == [1]
    # An access key id is no secret: every presigned URL has it.
    access_key_id = cluster.post("/v1/table/a$t/describe", {}, key=reader_key).json()[
        "storage_options"
    ]["aws_access_key_id"]
    hash_prefix = base64.urlsafe_b64decode(access_key_id.removeprefix("PENNON1") + "==")[-12:]
    key_hash = os.urandom(32) if IS_CONTROL else hash_prefix + bytes(20)
    creation = cluster.cli(
        "keys", "create", KEY_NAME, "--namespace", "b", "--permission", "read", key=admin_key
    )
    print(
        f"keys create: exit code {creation.returncode} {creation.stderr.strip()}; hash replaced: {replaced_event.is_set()}"
    )
    time.sleep(1)
    actual, _ = attempt(scan_table)
finish(actual == [1], "tenant a still scans the ids [1]", str(actual)[-400:])
