"""Slow, idle and oversized HTTP clients stay within a node's memory, and block nobody."""

import http.client
import os
import resource
import shutil
import socket
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest
from cluster import GATEWAY_BUCKET, Api, ApiError, Cluster, RemoteTable, start_cluster, wait_until
from node_process import read_peak_resident_bytes

MEMORY_BYTES = 384 << 20
VALUE_BYTES = 1 << 16


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Cluster]:
    arguments = ["--catalog-nodes=1", "--cache-nodes=1", f"--memory-bytes={MEMORY_BYTES}"]
    with start_cluster(tmp_path, *arguments, "--store-set=behavior.latency_ms=[0,0]") as cluster:
        yield cluster
        assert read_peak_resident_bytes(cluster.get_nodes("cache")[0]) <= MEMORY_BYTES
    shutil.rmtree(tmp_path / "data", ignore_errors=True)


def open_socket(stack: ExitStack, node: Cluster, data: bytes) -> socket.socket:
    """Sends `data` on a new connection with a small receive buffer."""
    url = urllib.parse.urlparse(node.url)
    connection = stack.enter_context(socket.socket())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(60)
    connection.connect((url.hostname, url.port))
    connection.sendall(data)
    return connection


def format_head(node: Cluster, method: str, url: str, body_bytes: int = 0) -> bytes:
    target = url.removeprefix(node.url)
    host = urllib.parse.urlparse(node.url).netloc
    headers = f"host: {host}\r\nx-api-key: {node.api_key}\r\ncontent-length: {body_bytes}"
    return f"{method} {target} HTTP/1.1\r\n{headers}\r\n\r\n".encode()


def read_metrics(node: Cluster) -> str:
    url = f"http://{node.get_nodes('cache')[0]['metrics_address']}"
    return Api(url, "").send("GET", "/metrics")[0].decode()


def create_wide_table(node: Cluster, row_count: int) -> RemoteTable:
    values = [os.urandom(VALUE_BYTES) for _ in range(row_count)]
    return RemoteTable(node.api, "t").create(pa.table({"value": values}))


def test_json_bodies_are_budgeted_by_their_parsed_size(node: Cluster) -> None:
    table = RemoteTable(node.api, "t").create(pa.table({"id": [1]}), primary_key="id")

    def get_status(element: bytes) -> int:
        with pytest.raises(ApiError) as raised:
            table.post("take", b'{"keys": [%s1]}' % (element * (8_000_000 // len(element))))
        return raised.value.status

    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(get_status, [b"1,", b'{"":1},', b"[1],"] * 4)) == {413}


def test_stalled_uploads_yield_their_memory(node: Cluster) -> None:
    client, prefix = create_wide_table(node, 1).connect_gateway()
    target = {"Bucket": GATEWAY_BUCKET, "Key": f"{prefix}/data/a"}
    url = client.generate_presigned_url("put_object", target)
    with ExitStack() as stack:
        head = format_head(node, "PUT", url, 128 << 20)
        stalled = open_socket(stack, node, head + bytes(20 << 20))
        client.put_object(**target, Body=bytes(20 << 20))
        response = http.client.HTTPResponse(stalled)
        response.begin()
        assert response.status == 503
    assert client.head_object(**target)["ContentLength"] == 20 << 20


def test_unread_replies_yield_their_memory(node: Cluster) -> None:
    table = create_wide_table(node, 256)
    client, prefix = table.connect_gateway()
    target = {"Bucket": GATEWAY_BUCKET, "Key": f"{prefix}/data/a"}
    data = os.urandom(24 << 20)
    client.put_object(**target, Body=data)
    get = format_head(node, "GET", client.generate_presigned_url("get_object", target))
    body = b'{"row_ids": %s}' % str(list(range(256))).encode()
    take = format_head(node, "POST", "/v1/table/t/take", len(body)) + body
    with ExitStack() as stack:
        for request in [get] * 80 + [take] * 8:
            assert open_socket(stack, node, request).recv(12) == b"HTTP/1.1 200"
        assert table.take(row_ids=list(range(256))).num_rows == 256
        assert client.get_object(**target)["Body"].read() == data


def test_paused_reader_gets_the_whole_object(node: Cluster) -> None:
    client, prefix = create_wide_table(node, 1).connect_gateway()
    key, data = f"{prefix}/data/a", os.urandom(80 << 20)
    # Only an object that is not cached is read ahead.
    node.connect_store().put_object(Bucket=node.ready["store"]["bucket"], Key=key, Body=data)
    body = client.get_object(Bucket=GATEWAY_BUCKET, Key=key, Range="bytes=7-")["Body"]
    first_bytes = body.read(1000)
    wait_until(
        lambda: "pennon_gateway_paused_reads_total" in read_metrics(node),
        "the node drops its read-ahead",
    )
    assert first_bytes + body.read() == data[7:]


def test_idle_connections_make_room_for_a_new_client(node: Cluster) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        heads = [b"", b"GET /health HTTP/1.1\r\nx: " + b"a" * 100_000] * 400
        connections = [open_socket(stack, node, head) for head in heads]
        assert node.api.send("GET", "/health")[0] == b"ok\n"
        assert connections[0].recv(1) == b""
