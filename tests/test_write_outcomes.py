"""The reply to a write says what happened, however slow the write or the cluster is."""

import os
import signal
import socket
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import lance
import pyarrow as pa
import pytest
import tomllib
from cluster import Api, ApiError, Cluster, RemoteTable, encode_ipc, start_cluster

import pennon

TRANSACTION_LIFETIME_S = 6
CHUNK_COUNT = 24


def send_slowly(rows: pa.Table) -> Iterator[bytes]:
    """Takes longer than a transaction id lives, and than a shared object may wait for a commit."""
    body = encode_ipc(rows)
    chunk_size = len(body) // CHUNK_COUNT + 1
    for start in range(0, len(body), chunk_size):
        yield body[start : start + chunk_size]
        time.sleep(2.5 * TRANSACTION_LIFETIME_S / CHUNK_COUNT)


def test_slow_uploads_land_once_on_every_rest_route(tmp_path: Path) -> None:
    setting = f"transaction_lifetime_s={TRANSACTION_LIFETIME_S}"
    with start_cluster(tmp_path, "--catalog-set", setting) as cluster:
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        events = RemoteTable(cluster.api, "events").create(pa.table({"id": [0]}))
        keyed = RemoteTable(cluster.api, "keyed")
        keyed.create(pa.table({"id": [1], "count": [0], "text": ["kept"]}), primary_key="id")
        created = RemoteTable(cluster.api, "created")
        # The early batches compress to small files, which must outlive the shared objects.
        batch = pa.record_batch({"id": pa.repeat(pa.scalar(1), 500_000)})
        large_rows, small_rows = pa.Table.from_batches([batch] * 12), pa.table({"id": [2]})
        transaction_id = database.create_transaction_id()

        def insert_on_node(api: Api) -> int:
            writer = RemoteTable(api, events.name)
            reply = writer.post("insert", send_slowly(small_rows), transaction_id=transaction_id)
            return int(reply["version"])

        def insert_with_length() -> None:
            headers = {"content-length": str(len(encode_ipc(small_rows)))}
            cluster.api.send(
                "POST", "/v1/table/events/insert", send_slowly(small_rows), {}, headers
            )

        def create_and_repeat() -> None:
            rows, create_id = pa.table({"id": range(1000)}), database.create_transaction_id()
            location = created.post("create", send_slowly(rows), transaction_id=create_id)[
                "location"
            ]
            assert created.post("create", rows, transaction_id=create_id)["location"] == location

        writes: list[Callable[[], object]] = [
            lambda: events.post("insert", send_slowly(large_rows)),
            lambda: keyed.upsert(send_slowly(pa.table({"id": [1], "count": [5]}))),
            create_and_repeat,
            lambda: RemoteTable(cluster.api, "small").post("create", send_slowly(small_rows)),
            insert_with_length,
        ]
        with ThreadPoolExecutor(16) as executor:
            versions = executor.map(insert_on_node, cluster.get_node_apis())
            list(executor.map(lambda write: write(), writes))
            (version,) = set(versions)
        history = database.open_table("events").list_versions()
        assert [it.version for it in history if it.transaction_id == transaction_id] == [version]
        assert database.open_table("events").describe().row_count == 3 + large_rows.num_rows
        assert keyed.take(keys=[1]).drop("_rowid").to_pylist() == [
            {"id": 1, "count": 5, "text": "kept"}
        ]
        assert [
            created.open_lance().count_rows(),
            database.open_table("small").describe().row_count,
        ] == [1000, 1]


@contextmanager
def throttle_uploads(listener: socket.socket, port: int, bytes_per_s: int) -> Iterator[None]:
    """Forwards the connections of `listener` to `port` of this machine."""

    def copy_bytes(source: socket.socket, target: socket.socket, rate: float) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)
                time.sleep(len(data) / rate)

    def accept_connections() -> None:
        with suppress(OSError):
            while True:
                client = sockets.enter_context(listener.accept()[0])
                server = sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
                for arguments in [(client, server, bytes_per_s), (server, client, float("inf"))]:
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    with ExitStack() as sockets:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield


def test_native_upload_outlasts_its_write_timeout_and_its_transaction_id(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = [
            *("--cache-nodes", "1", "--catalog-nodes", "1"),
            *("--catalog-set", f"transaction_lifetime_s={TRANSACTION_LIFETIME_S}"),
            *("--cache-set", f'advertised_rpc_address="127.0.0.1:{listener.getsockname()[1]}"'),
        ]
        with ExitStack() as stack:
            cluster = stack.enter_context(start_cluster(tmp_path, *arguments))
            stack.enter_context(throttle_uploads(listener, get_rpc_port(cluster), 2 << 20))
            database = pennon.connect(cluster.url, api_key=cluster.api_key, write_timeout_s=5)
            rows = pa.table({"text": ["x" * 4000] * 5000})
            table = database.create_table("events", rows.schema)
            assert len(table.append(rows).row_ids) == table.describe().row_count == 5000


def get_rpc_port(cluster: Cluster) -> int:
    command = cluster.get_nodes("cache")[0]["command"]
    config = tomllib.loads(Path(command[command.index("--config") + 1]).read_text())
    return int(config["rpc_address"].rsplit(":", 1)[1])


def test_write_that_a_paused_primary_holds_is_not_reported_as_failed(tmp_path: Path) -> None:
    arguments = [
        "--cache-set",
        "store.retry_timeout_ms=500",
        "--catalog-set",
        "node_timeout_ms=600000",
    ]
    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        table = database.create_table("events", pa.table({"id": [0]}))
        nodes = sorted(cluster.get_nodes("cache"), key=lambda it: it["url"] != table.describe().url)
        primary, writer = nodes[0], RemoteTable(Api(nodes[1]["url"], cluster.api_key), table.name)
        for _ in range(16):  # Opens the connections between the two nodes.
            writer.insert(pa.table({"id": [0]}))

        os.kill(primary["pid"], signal.SIGSTOP)
        try:
            cluster.set_store_behavior(error_rate=1)
            with pytest.raises(ApiError) as caught:
                writer.insert(pa.table({"id": [42]}))
            cluster.set_store_behavior(error_rate=0)
        finally:
            os.kill(primary["pid"], signal.SIGCONT)
        assert caught.value.body["kind"] == "OutcomeUnknown"
        transaction_id = caught.value.body["message"].rsplit("transaction_id=", 1)[1]
        writer.post("insert", pa.table({"id": [42]}), transaction_id=transaction_id)
        assert writer.open_lance().count_rows("id = 42") == 1


def test_stalled_uploads_delay_no_other_write(cluster: Cluster, table: RemoteTable) -> None:
    rows = pa.table({"text": ["x" * 4000] * 40_000})
    table.create(rows.slice(0, 1))
    address, body = urllib.parse.urlparse(cluster.url), encode_ipc(rows)
    header = (
        f"POST /v1/table/{table.name}/insert HTTP/1.1\r\nhost: pennon\r\n"
        f"x-api-key: {cluster.api_key}\r\ncontent-length: {len(body)}\r\n\r\n"
    )
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection((address.hostname, address.port or 0)))
            for _ in range(8)
        ]
        for connection in connections:
            connection.sendall(header.encode() + body[: 8 << 20])
        for row_count in [10, 5000]:
            table.insert(rows.slice(0, row_count))
        connections[0].sendall(body[8 << 20 :])
        assert connections[0].recv(12) == b"HTTP/1.1 200"
    assert table.open_lance().count_rows() == 45_011


def test_overwrite_keeps_the_primary_key_if_it_keeps_the_column(
    cluster: Cluster, table: RemoteTable
) -> None:
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    table.create(pa.table({"id": [1]}), primary_key="id")
    with pytest.raises(ApiError, match="repeated"):
        table.create(pa.table({"id": [2, 2]}), mode="overwrite")
    overwrites: list[tuple[list[str], dict[str, str], str | None]] = [
        (["text", "id"], {}, "id"),
        (["text", "id"], {"primary_key": "text"}, "text"),
        (["id"], {}, None),
    ]
    for columns, query, expected_key in overwrites:
        table.create(pa.table({name: [2, 3] for name in columns}), mode="overwrite", **query)
        assert database.open_table(table.name).describe().primary_key == expected_key


def test_transaction_id_is_refused_where_it_would_be_ignored(
    cluster: Cluster, unique_name: str
) -> None:
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    table = database.create_table(unique_name, [{"id": 1}])
    transaction = lance.Transaction(1, lance.LanceOperation.Restore(1))
    with pytest.raises(pennon.InvalidInputError, match="transaction_id"):
        table.commit(transaction, transaction_id=database.create_transaction_id())
