"""A write stops when its caller leaves or loses its permission."""

import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from cluster import ApiError, RemoteTable, encode_ipc, wait_until

import pennon

UPSERT_QUERY = "on=id&when_matched_update_all=true&when_not_matched_insert_all=true"


def build_row(value):
    return pa.table({"id": [1], "value": [value]})


def create_table(cluster, name="events", **options):
    pennon.connect(cluster.url, cluster.api_key).create_table(name, build_row(0), "id")
    return pennon.connect(cluster.url, cluster.api_key, **options).open_table(name)


def wait_for_cancellations(cluster, count):
    wait_until(
        lambda: cluster.sum_metric("pennon_cancelled_writes_total") >= count,
        f"{count} writes are cancelled",
    )


def test_closed_connection_cancels_a_write_that_was_forwarded(private_cluster):
    table = create_table(private_cluster)
    primary_url = table.describe().url
    api = next(api for api in private_cluster.get_node_apis() if api.url != primary_url)
    address, body = urllib.parse.urlparse(api.url), encode_ipc(build_row(1))
    private_cluster.set_store_behavior(error_rate=1)
    with socket.create_connection((address.hostname, address.port)) as connection:
        header = (
            f"POST /v1/table/events/merge_insert?{UPSERT_QUERY} HTTP/1.1\r\nhost: pennon\r\n"
            f"x-api-key: {api.api_key}\r\ncontent-length: {len(body)}\r\n\r\n"
        )
        connection.sendall(header.encode() + body)
        time.sleep(2)  # No metric shows that the write has reached the primary.
    wait_for_cancellations(private_cluster, 2)
    private_cluster.set_store_behavior(error_rate=0)
    assert table.upsert(build_row(2)).version == 2


def test_timed_out_writes_leave_the_queue_but_a_started_update_lands(private_cluster):
    table = create_table(private_cluster, write_timeout_s=2)
    private_cluster.set_store_behavior(error_rate=1)
    with ThreadPoolExecutor(8) as executor:
        updates = [executor.submit(table.update, build_row(1)) for _ in range(8)]
    assert all(isinstance(it.exception(), pennon.OutcomeUnknownError) for it in updates)
    wait_for_cancellations(private_cluster, 7)
    private_cluster.set_store_behavior(error_rate=0)
    wait_until(lambda: table.get([1]).to_pylist() == build_row(1).to_pylist(), "an update lands")
    assert table.snapshot().version == 2


@pytest.mark.parametrize("kind", ["Unauthenticated", "PermissionDenied"])
def test_upload_is_refused_once_its_key_has_lost_the_table(cluster, unique_name, kind):
    cluster.api.post(f"/v1/namespace/{unique_name}/create")
    table = create_table(cluster, f"{unique_name}$events")
    api = cluster.api.create_key(unique_name, [unique_name], "write")

    def generate_chunks():
        # More than the socket buffers hold, so the node has authorized the request.
        body = encode_ipc(pa.table({"id": range(2, 3_000_000)}))
        yield body[:-100]
        if kind == "Unauthenticated":
            cluster.api.send("DELETE", f"/v1/api-keys/{unique_name}")
        else:
            new_name = {"new_table_name": f"{unique_name}-moved", "new_namespace_id": []}
            RemoteTable(cluster.api, table.name).post("rename", new_name)
        yield body[-100:]

    with pytest.raises(ApiError, match=kind):
        RemoteTable(api, table.name).post("insert", generate_chunks())
    assert table.snapshot().version == 1


def test_native_write_is_refused_if_its_key_is_revoked_during_the_upload(private_cluster):
    table = create_table(private_cluster)
    api = private_cluster.api.create_key("jobs", [], "write")
    writer = pennon.connect(api.url, api.api_key).open_table(table.name)
    private_cluster.set_store_behavior(error_rate=1)
    with ThreadPoolExecutor(1) as executor:
        upsert = executor.submit(writer.upsert, build_row(1))
        time.sleep(1)  # A write that starts after the revocation is refused too.
        private_cluster.api.send("DELETE", "/v1/api-keys/jobs")
        for node_api in private_cluster.get_node_apis():
            RemoteTable(node_api, table.name).post("exists")  # Passes a read barrier.
        private_cluster.set_store_behavior(error_rate=0)
    assert "revoked" in str(upsert.exception())
    assert table.snapshot().version == 1
