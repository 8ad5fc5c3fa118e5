"""A `batch-commit` of appends to two tables lands, its reply is lost, and the client repeats it on
another node. The route refuses transaction_id, and the repeat gets the retryable `Conflict`, so the
client appends every row twice.
"""

import json
import socket
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

NAMES = ["events", "audit"]


class BatchingNamespace(RestNamespace):
    """Sends the `version/create` requests of one pylance writer for each table as one batch."""

    def __init__(self, is_reply_lost):
        super().__init__(**{"uri": cluster.url, "header.x-api-key": cluster.key})
        self.operations, self.is_reply_lost, self.response = [], is_reply_lost, None
        self.barrier = threading.Barrier(len(NAMES), self.commit_batch, timeout=60)

    def commit_batch(self):
        body = json.dumps({"operations": self.operations})
        if self.is_reply_lost:
            address = urllib.parse.urlparse(cluster.url)
            with socket.create_connection((address.hostname, address.port)) as connection:
                headers = f"host: {address.netloc}\r\nx-api-key: {cluster.key}\r\ncontent-length: {len(body)}"
                connection.sendall(
                    f"POST /v1/table/batch-commit HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()
                )
                connection.recv(1)
        self.response = cluster.post("/v1/table/batch-commit", body, url=cluster.caches[1]["url"])

    def create_table_version(self, request):
        if self.response is None:
            self.operations.append(
                {
                    "create_table_version": {
                        name: value for name, value in dict(request).items() if value is not None
                    }
                }
            )
            self.barrier.wait()
        if not self.response.ok:
            raise lance_namespace.InvalidInputError(self.response.text)
        return self.describe_table_version({"id": request["id"], "version": request["version"]})


def append_to_tables(is_reply_lost):
    namespace = BatchingNamespace(is_reply_lost)
    with ThreadPoolExecutor(len(NAMES)) as executor:
        for name in NAMES:
            executor.submit(
                lance.write_dataset,
                pa.table({"id": [1]}),
                mode="append",
                namespace_client=namespace,
                table_id=[name],
            )
    return namespace.response


with Cluster(*FAST_STORE) as cluster:
    tables = [cluster.connect().create_table(name, [{"id": 0}]) for name in NAMES]
    response = append_to_tables(is_reply_lost=not IS_CONTROL)
    if response.status_code == 409 and response.json()["retryable"]:
        append_to_tables(is_reply_lost=False).raise_for_status()
    ids = [table.snapshot().to_lance().to_table()["id"].to_pylist() for table in tables]
    finish(
        ids == [[0, 1]] * len(NAMES),
        "200 or 504, and the ids [0, 1] in each table",
        f"{response.status_code} {response.text[:130]}, ids {ids}",
    )
