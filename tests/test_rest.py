"""The Namespace REST API through Lance's own client, and the errors for bad input."""

import http.client
import json
import urllib.parse
import uuid
from collections.abc import Callable
from typing import Any

import lance_namespace as models
import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable, encode_ipc
from rows import SCHEMA, keep_row_addresses, make_rows, scan_keys


def replace_column(name: str, values: pa.Array) -> pa.Table:
    rows = make_rows([10, 11])
    return rows.set_column(rows.column_names.index(name), name, values)


VALID_BODY = encode_ipc(make_rows([10, 11]))
SHORT_VECTORS = pa.array([[1.0] * 3] * 2, pa.list_(pa.float32(), 3))
# Each case: the request, the expected error kind, and text that names the cause.
BAD_REQUESTS: dict[str, tuple[Callable[[RemoteTable], Any], str, str]] = {
    "extra column": (
        lambda table: table.insert(make_rows([10]).append_column("extra", pa.array([1]))),
        "InvalidInput|ColumnNotFound",
        "extra",
    ),
    "missing key column": (
        lambda table: table.insert(make_rows([10]).drop_columns("id")),
        "InvalidInput",
        "id",
    ),
    "wrong type": (
        lambda table: table.insert(replace_column("id", pa.array(["a", "b"]))),
        "InvalidInput",
        "id",
    ),
    "wrong vector size": (
        lambda table: table.insert(replace_column("vector", SHORT_VECTORS)),
        "InvalidInput",
        "vector",
    ),
    "null key": (
        lambda table: table.upsert(replace_column("id", pa.array([10, None]))),
        "InvalidInput",
        "null",
    ),
    "repeated key": (lambda table: table.upsert(make_rows([42, 42])), "InvalidInput", "42"),
    "existing key": (lambda table: table.insert(make_rows([10, 2])), "DuplicateKey", "2"),
    "unknown table": (
        lambda table: RemoteTable(table.api, "absent").take(row_ids=[0]),
        "TableNotFound",
        "absent",
    ),
    "unknown column": (
        lambda table: table.take(row_ids=[0], columns=["absent"]),
        "ColumnNotFound",
        "absent",
    ),
    "future version": (lambda table: table.take(row_ids=[0], version=99), "VersionNotFound", "99"),
    "version zero": (lambda table: table.take(row_ids=[0], version=0), "VersionNotFound", "0"),
    "negative row id": (lambda table: table.take(row_ids=[-1]), "InvalidInput", "-1"),
    "no selector": (lambda table: table.take(), "InvalidInput", "row_ids"),
    "misspelled field": (
        lambda table: table.take(row_ids=[0], verison=1),
        "InvalidInput",
        "verison",
    ),
    "too many row ids": (
        lambda table: table.take(row_ids=list(range(70_000))),
        "LimitExceeded",
        "65536",
    ),
    "malformed JSON": (lambda table: table.post("take", b"{"), "InvalidInput", "JSON"),
    "malformed Arrow": (
        lambda table: table.post("insert", b"\x08\0\0\0" * 9),
        "InvalidInput",
        "Arrow",
    ),
    "empty Arrow": (lambda table: table.post("insert", b""), "InvalidInput", "Arrow"),
    "truncated Arrow": (
        lambda table: table.post("insert", VALID_BODY[:-30]),
        "InvalidInput",
        "Arrow",
    ),
    "merge on another column": (
        lambda table: table.upsert(make_rows([10]), on="text"),
        "Unsupported",
        "primary key",
    ),
    "existing table": (lambda table: table.create(make_rows([10])), "AlreadyExists", "exists"),
    "unknown primary key": (
        lambda table: RemoteTable(table.api, "unborn").create(make_rows([1]), primary_key="absent"),
        "InvalidInput|ColumnNotFound",
        "absent",
    ),
    "update": (lambda table: table.post("update"), "Unsupported", "query"),
    "branch route": (lambda table: table.post("branches/list"), "Unsupported", "branches"),
    "branch field": (
        lambda table: table.post("describe", {"branch": "b"}),
        "Unsupported",
        "branch",
    ),
    "unknown route": (lambda table: table.post("absent"), "NotFound", "absent"),
}


@pytest.mark.parametrize("case", BAD_REQUESTS)
def test_bad_input_names_its_cause_and_changes_nothing(table: RemoteTable, case: str) -> None:
    send_request, expected_kind, cause = BAD_REQUESTS[case]
    table.create(make_rows(range(3)), primary_key="id")

    with pytest.raises(ApiError, match=expected_kind) as raised:
        send_request(table)

    assert cause in raised.value.body["message"]
    assert raised.value.body["retryable"] is False
    assert isinstance(raised.value.body["code"], int)
    assert 400 <= raised.value.status < 500
    assert table.get_version() == 1
    assert "unborn" not in table.api.get("/v1/table")["tables"]


@pytest.mark.parametrize(
    ("route", "body_start"), [("take", b""), ("insert", b"\xff\xff\xff\xff\xf8\xff\xff\x7f")]
)
def test_oversized_body_is_refused_before_it_is_sent(
    table: RemoteTable, route: str, body_start: bytes
) -> None:
    table.create(make_rows([1]))
    connection = http.client.HTTPConnection(urllib.parse.urlparse(table.api.url).netloc, timeout=60)
    headers = {"x-api-key": table.api.api_key, "content-length": str(3 << 30)}
    connection.request("POST", f"/v1/table/{table.name}/{route}", body_start, headers)

    response = connection.getresponse()
    assert response.status == 413
    assert json.loads(response.read())["kind"] == "LimitExceeded"


def test_error_reaches_a_client_that_is_still_sending(table: RemoteTable) -> None:
    table.create(make_rows([1]))
    with pytest.raises(ApiError, match="LimitExceeded"):
        table.post("take", bytes(64 << 20))


def test_streamed_body_is_one_version_or_nothing(table: RemoteTable) -> None:
    values = [bytes([index]) * (1 << 20) for index in range(40)]
    rows = pa.concat_tables(pa.table({"id": [key], "value": [values[key]]}) for key in range(40))
    table.create(rows[:20], primary_key="id")

    with pytest.raises(ApiError, match="ends inside a message"):
        table.post("insert", encode_ipc(rows[20:])[:-1000])
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(rows[19:])
    assert scan_keys(table) == list(range(20))

    version = table.insert(rows[20:])
    assert table.take(keys=list(range(40)), version=version)["value"].to_pylist() == values
    assert table.post("count_rows", {"version": version - 1}) == 20


def test_create_modes_keep_or_replace_an_existing_table(table: RemoteTable) -> None:
    table.create(make_rows([1])).create(make_rows([2]), mode="exist_ok")
    with pytest.raises(ApiError, match="InvalidInput"):
        table.post("create", VALID_BODY[:-30], mode="Overwrite")
    assert scan_keys(table) == [1]
    assert scan_keys(table.create(make_rows([3]), mode="Overwrite")) == [3]


def test_take_keeps_request_order_and_omits_absent_rows(table: RemoteTable) -> None:
    table.create(make_rows(range(5)), primary_key="id")
    version = table.delete(keys=[1])

    request = json.dumps({"row_ids": [4, 1, 0, 999, 4], "columns": ["id"]}).encode()
    body, headers = table.api.send("POST", f"/v1/table/{table.name}/take", request)

    assert pa.ipc.open_stream(body).read_all().to_pydict() == {"id": [4, 0, 4], "_rowid": [4, 0, 4]}
    assert int(headers["x-pennon-version"]) >= version


def test_take_requires_a_version_without_stable_row_ids(table: RemoteTable) -> None:
    table.write_lance(keep_row_addresses(make_rows(range(3))), "create")
    with pytest.raises(ApiError, match=r"InvalidInput.*version"):
        table.take(row_ids=[0])
    assert table.take(row_ids=[2], version=1)["id"].to_pylist() == [2]


def test_merge_insert_counts_rows_and_detects_conflicts(table: RemoteTable) -> None:
    table.create(make_rows(range(3)), primary_key="id")
    request = models.MergeInsertIntoTableRequest(
        id=[table.name], on=["id"], when_matched_update_all=True, when_not_matched_insert_all=True
    )
    response = table.api.connect_namespace().merge_insert_into_table(
        request, encode_ipc(make_rows([1, 2, 3], revision=1))
    )
    assert (response.num_updated_rows, response.num_inserted_rows) == (2, 1)

    with pytest.raises(ApiError, match="Conflict") as raised:
        table.upsert(make_rows([2], revision=2), base_version=1)
    assert raised.value.body["retryable"] is True
    assert raised.value.body["conflict"]["winning_version"] == response.version


def test_repeated_transaction_id_is_applied_once(cluster: Cluster, table: RemoteTable) -> None:
    table.create(SCHEMA.empty_table())
    transaction_id = table.api.post("/v1/transaction-id")["transaction_id"]
    assert uuid.UUID(transaction_id).version == 7

    versions = {
        RemoteTable(api, table.name).post("insert", make_rows([1]), transaction_id=transaction_id)[
            "version"
        ]
        for api in cluster.get_node_apis()
    }
    assert versions == {2}
    assert scan_keys(table) == [1]


def test_namespaces_and_tables_are_listed_in_pages(cluster: Cluster, unique_name: str) -> None:
    client = cluster.api.connect_namespace()
    client.create_namespace(models.CreateNamespaceRequest(id=[unique_name], properties={"a": "b"}))
    for name in "abc":
        client.create_namespace(models.CreateNamespaceRequest(id=[unique_name, f"child_{name}"]))
        RemoteTable(cluster.api, f"{unique_name}${name}").create(make_rows([1]))
    RemoteTable(cluster.api, f"{unique_name}$child_a$nested").create(make_rows([1]))

    described = client.describe_namespace(models.DescribeNamespaceRequest(id=[unique_name]))
    assert described.properties == {"a": "b"}
    page = client.list_tables(models.ListTablesRequest(id=[unique_name], limit=2))
    assert page.tables == ["a", "b"]
    page = client.list_tables(
        models.ListTablesRequest(id=[unique_name], page_token=page.page_token)
    )
    assert (page.tables, page.page_token) == (["c"], None)
    page = client.list_namespaces(models.ListNamespacesRequest(id=[unique_name], limit=2))
    assert page.namespaces == ["child_a", "child_b"]
    request = models.ListNamespacesRequest(id=[unique_name], page_token=page.page_token)
    assert client.list_namespaces(request).namespaces == ["child_c"]

    with pytest.raises(models.NamespaceAlreadyExistsError):
        client.create_namespace(models.CreateNamespaceRequest(id=[unique_name]))
    with pytest.raises(models.NamespaceNotEmptyError):
        client.drop_namespace(models.DropNamespaceRequest(id=[unique_name]))
    client.drop_namespace(models.DropNamespaceRequest(id=[unique_name, "child_c"]))
    with pytest.raises(models.NamespaceNotFoundError):
        client.namespace_exists(models.NamespaceExistsRequest(id=[unique_name, "child_c"]))


def test_renamed_table_keeps_its_rows_and_a_recreated_one_does_not(table: RemoteTable) -> None:
    client = table.api.connect_namespace()
    renamed = RemoteTable(table.api, f"{table.name}_renamed")
    table.create(make_rows([1]))
    client.rename_table(models.RenameTableRequest(id=[table.name], new_table_name=renamed.name))
    assert scan_keys(renamed) == [1]
    with pytest.raises(models.TableNotFoundError):
        client.table_exists(models.TableExistsRequest(id=[table.name]))

    old_dataset = renamed.open_lance()
    client.drop_table(models.DropTableRequest(id=[renamed.name]))
    renamed.create(make_rows([2]))
    with pytest.raises(OSError, match="dropped"):
        old_dataset.insert(make_rows([3]))
    assert scan_keys(renamed) == [2]


def test_take_with_the_id_of_a_dropped_table_is_refused(table: RemoteTable) -> None:
    dropped_id = table.create(make_rows([1])).get_id()
    table.post("drop")
    table_id = table.create(make_rows([2])).get_id()
    assert table.take(row_ids=[0], version=1, table_id=table_id)["id"].to_pylist() == [2]
    with pytest.raises(ApiError, match="TableNotFound"):
        table.take(row_ids=[0], version=1, table_id=dropped_id)


def test_tags_are_shared_by_the_rest_api_and_pylance(table: RemoteTable) -> None:
    table.create(make_rows([1]))
    table.insert(make_rows([2]))
    dataset = table.open_lance()

    dataset.tags.create("first", 1)
    table.post("tags/create", {"tag": "second", "version": 2})
    assert {name: tag["version"] for name, tag in dataset.tags.list().items()} == {
        "first": 1,
        "second": 2,
    }
    assert table.open_lance("first").count_rows() == 1
    with pytest.raises(ApiError, match="AlreadyExists"):
        table.post("tags/create", {"tag": "first", "version": 2})
    with pytest.raises(ApiError, match="VersionNotFound"):
        table.post("tags/create", {"tag": "third", "version": 99})

    dataset.tags.update("first", 2)
    assert table.post("tags/version", {"tag": "first"})["version"] == 2
    dataset.tags.delete("second")
    assert list(table.post("tags/list")["tags"]) == ["first"]


def test_health_routes_need_no_key(cluster: Cluster) -> None:
    for path in ["/health", "/ready"]:
        assert cluster.api.send("GET", path, headers={"x-api-key": ""})[0] == b"ok\n"
