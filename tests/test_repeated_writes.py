"""A repeat of a landed write gets its outcome, and any other request with its id is refused."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable, encode_ipc, run_command

import pennon

UPDATE = {"on": "id", "when_matched_update_all": "true"}
UPSERT = UPDATE | {"when_not_matched_insert_all": "true"}
# More than one segment of a streamed write, and more than one request of a native client.
LARGE_ROW_COUNT = 10_000
ROW_COUNTS = [3, LARGE_ROW_COUNT]


def build_rows(row_count: int, last_text: str = "first", first_id: int = 1) -> pa.Table:
    texts = ["x" * 4000] * (row_count - 1) + [last_text]
    rows = pa.table({"id": range(first_id, first_id + row_count), "text": texts})
    return pa.Table.from_batches(rows.to_batches(max_chunksize=1000))


def stream_in_other_batches(rows: pa.Table) -> Iterator[bytes]:
    yield encode_ipc(pa.Table.from_batches(rows.to_batches(max_chunksize=rows.num_rows // 30 + 1)))


def create_transaction_id(cluster: Cluster) -> str:
    return str(cluster.api.post("/v1/transaction-id")["transaction_id"])


@pytest.mark.parametrize("row_count", ROW_COUNTS)
@pytest.mark.parametrize(
    "operation", ["create", "unkeyed_append", "append", "upsert", "partial_upsert", "update"]
)
def test_transaction_id_is_bound_to_every_value(
    cluster: Cluster, table: RemoteTable, operation: str, row_count: int
) -> None:
    rows, query = build_rows(row_count), dict[str, Any]()
    route = "create" if operation == "create" else "insert"
    if operation in ("unkeyed_append", "append"):
        key = {"primary_key": "id"} if operation == "append" else {}
        table.create(rows.slice(0, 0), **key)
    elif operation != "create":
        route, query = "merge_insert", UPDATE if operation == "update" else UPSERT
        stored = build_rows(row_count, "stored")
        if operation == "partial_upsert":
            stored = stored.append_column("count", stored["id"])
        table.create(stored, primary_key="id")
    query = query | {"transaction_id": create_transaction_id(cluster)}
    version = table.post(route, rows, **query)["version"]

    for api in cluster.get_node_apis():
        writer = RemoteTable(api, table.name)
        assert writer.post(route, stream_in_other_batches(rows), **query)["version"] == version
        # The second has a column that the table refuses before it has read all rows.
        for other_rows in [build_rows(row_count, "second"), rows.rename_columns(["id", "other"])]:
            with pytest.raises(ApiError, match=r"400 .*already used"):
                writer.post(route, other_rows, **query)
    assert table.open_lance().count_rows("text = 'first'") == 1
    assert table.open_lance().count_rows() == row_count


def test_transaction_id_is_bound_to_the_parameters(cluster: Cluster, table: RemoteTable) -> None:
    rows, query = build_rows(3), {"transaction_id": create_transaction_id(cluster)}
    table.create(rows, primary_key="id", **query)
    for other_rows, key in [
        (rows, {}),
        (rows.replace_schema_metadata({"a": "b"}), {"primary_key": "id"}),
    ]:
        with pytest.raises(ApiError, match=r"400 .*already used"):
            table.create(other_rows, **key, **query)

    query = {"transaction_id": create_transaction_id(cluster)}
    reply = table.post("delete_rows", {"keys": [1, 2]}, **query)
    assert table.post("delete_rows", {"keys": [2, 1]}, writer_id=7, **query) == reply
    for body, options in [({"keys": [1, 3]}, {}), ({"keys": [1, 2]}, {"base_version": 1})]:
        with pytest.raises(ApiError, match=r"400 .*already used"):
            table.post("delete_rows", body, **options, **query)


@pytest.mark.parametrize("change", ["drop", "overwrite", "rename"])
def test_rest_repeat_returns_its_outcome_after_the_name_lost_its_table(
    cluster: Cluster, table: RemoteTable, change: str
) -> None:
    table.create(build_rows(3), primary_key="id")
    writes: list[tuple[str, Any, dict[str, Any]]] = [
        ("insert", build_rows(3, first_id=10), {}),
        ("insert", build_rows(LARGE_ROW_COUNT, first_id=100), {}),
        ("merge_insert", build_rows(1, "second"), UPSERT | {"base_version": 1}),
        ("delete_rows", {"keys": ["2"]}, {}),
    ]
    table_id, versions = table.get_id(), []
    for route, body, query in writes:
        query["transaction_id"] = create_transaction_id(cluster)
        versions.append(table.post(route, body, **query)["version"])
    if change == "overwrite":
        table.create(pa.table({"other": [1]}), mode="overwrite")
    else:
        table.post(change, {"new_table_name": f"{table.name}_new"} if change == "rename" else None)

    for (route, body, query), version in zip(writes, versions, strict=True):
        assert table.post(route, body, table_id=table_id, **query)["version"] == version
        if change == "rename":
            with pytest.raises(ApiError, match=r"504 .*table_id"):
                table.post(route, body, **query)
        else:
            assert table.post(route, body, **query)["version"] == version
    with pytest.raises(ApiError, match=r"400 .*already used"):
        table.post("insert", build_rows(3, "second", 10), table_id=table_id, **writes[0][2])
    if change == "overwrite":
        assert table.open_lance().to_table().to_pylist() == [{"other": 1}]


@pytest.mark.parametrize("change", ["none", "other_rows", "overwrite", "drop", "rename"])
def test_stalled_attempt_gets_the_outcome_on_the_next_table_only_if_it_matches(
    cluster: Cluster, table: RemoteTable, change: str
) -> None:
    rows, query = build_rows(3), {"transaction_id": create_transaction_id(cluster)}
    body = encode_ipc(build_rows(3, "second") if change == "other_rows" else rows)
    may_continue = threading.Event()

    def generate_stalled_body() -> Iterator[bytes]:
        yield body[:-16]
        may_continue.wait(50)
        yield body[-16:]

    table.create(rows)
    with ThreadPoolExecutor(1) as executor:
        stalled_attempt = executor.submit(table.post, "insert", generate_stalled_body(), **query)
        # An attempt that resolves the name only after the overwrite must get the same reply.
        time.sleep(0.5)
        table.create(rows, mode="overwrite")
        version = table.post("insert", rows, **query)["version"]
        if change == "overwrite":
            table.create(pa.table({"other": [1]}), mode="overwrite")
        elif change == "drop":
            table.post("drop")
        elif change == "rename":
            table.post("rename", {"new_table_name": f"{table.name}_new"})
        may_continue.set()

    if error := {"other_rows": r"400 .*already used", "rename": r"504 .*table_id"}.get(change):
        with pytest.raises(ApiError, match=error):
            stalled_attempt.result()
    else:
        assert stalled_attempt.result()["version"] == version


@pytest.mark.parametrize("row_count", ROW_COUNTS)
def test_native_repeat_returns_its_outcome_after_a_drop(
    cluster: Cluster, unique_name: str, row_count: int
) -> None:
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    rows, transaction_id = build_rows(row_count), database.create_transaction_id()
    table = database.create_table(unique_name, rows.schema)
    result = table.append(rows, transaction_id=transaction_id)
    database.drop_table(unique_name)

    assert table.append(rows, transaction_id=transaction_id) == result
    with pytest.raises(pennon.InvalidInputError, match="already used"):
        table.append(build_rows(row_count, "second"), transaction_id=transaction_id)
    with pytest.raises(pennon.NotFoundError):
        table.append(rows)


@pytest.mark.parametrize("has_table_id", [False, True])
@pytest.mark.parametrize(
    ("route", "body", "query"),
    [
        ("insert", build_rows(1, first_id=10), {}),
        ("merge_insert", build_rows(1, "second"), UPSERT),
        ("delete_rows", {"keys": [1]}, {}),
        ("tags/create", {"tag": "golden", "version": 1}, {}),
        ("drop", None, {}),
    ],
)
def test_rest_request_that_found_no_table_never_lands_after_an_undrop(
    cluster: Cluster,
    table: RemoteTable,
    route: str,
    body: Any,
    query: dict[str, Any],
    has_table_id: bool,
) -> None:
    table.create(build_rows(3), primary_key="id")
    query = query | {"transaction_id": create_transaction_id(cluster)}
    query |= {"table_id": table.get_id()} if has_table_id else {}
    table.post("drop")
    with pytest.raises(ApiError, match="404 TableNotFound"):
        table.post(route, body, **query)
    run_command(cluster, "undrop", table.name)

    with pytest.raises(ApiError, match="404 TableNotFound"):
        table.post(route, body, **query)
    assert (table.get_version(), table.post("tags/list")["tags"]) == (1, {})


@pytest.mark.parametrize("row_count", ROW_COUNTS)
@pytest.mark.parametrize("change", ["drop", "rename"])
def test_native_write_that_was_refused_never_lands_after_its_table_returns(
    cluster: Cluster, unique_name: str, change: str, row_count: int
) -> None:
    cluster.api.post(f"/v1/namespace/{unique_name}/create")
    api_key = cluster.api.create_key(unique_name, [unique_name], "write").api_key
    database, rows = pennon.connect(cluster.url, api_key=api_key), build_rows(row_count)
    remote_table = RemoteTable(cluster.api, f"{unique_name}$t")
    table = database.create_table(remote_table.name, rows.schema)
    transaction_id = database.create_transaction_id()
    if change == "drop":
        remote_table.post("drop")
    else:
        remote_table.post("rename", {"new_namespace_id": [], "new_table_name": unique_name})
    for api in cluster.get_node_apis():
        with pytest.raises(ApiError, match="404"):
            RemoteTable(api, remote_table.name).post("describe")
    with pytest.raises((pennon.NotFoundError, pennon.PermissionDeniedError)) as refusal:
        table.append(rows, transaction_id=transaction_id)
    if change == "drop":
        run_command(cluster, "undrop", remote_table.name)
    else:
        new_name = {"new_namespace_id": [unique_name], "new_table_name": "t"}
        RemoteTable(cluster.api, unique_name).post("rename", new_name)

    with pytest.raises(refusal.type):
        database.open_table(remote_table.name).append(rows, transaction_id=transaction_id)
    assert remote_table.get_version() == 1


def test_transaction_id_is_bound_to_the_nulls_of_nested_structs(
    cluster: Cluster, table: RemoteTable
) -> None:
    schema = pa.schema({"a": pa.struct({"b": pa.struct({"b": pa.int64()})})})
    rows = pa.table({"a": [{"b": {"b": None}}]}, schema)
    query = {"transaction_id": create_transaction_id(cluster)}
    table.create(rows)
    version = table.post("insert", rows, **query)["version"]

    assert table.post("insert", rows, **query)["version"] == version
    with pytest.raises(ApiError, match=r"400 .*already used"):
        table.post("insert", pa.table({"a": [None]}, schema), **query)
