"""A REST request is executed with all of its parameters, or refused."""

import json
from typing import Any

import lance_namespace as models
import pyarrow as pa
import pytest
from cluster import ApiError, RemoteTable, encode_ipc
from rows import make_rows, scan_keys

UPSERT = "merge_insert?on=id&when_matched_update_all=true&when_not_matched_insert_all=true"
ROW = encode_ipc(make_rows([1], revision=2))
# Each case: the route with its query, the body, the headers, and text that the error must hold.
REFUSED_REQUESTS: list[tuple[str, bytes, dict[str, str], str]] = [
    (f"{UPSERT}&base_verison=1", ROW, {}, "base_verison"),
    (f"{UPSERT}&version=1", ROW, {}, "version"),
    (f"{UPSERT}&base_version=2&base_version=1", ROW, {}, "twice"),
    (f"{UPSERT}&base_version=", ROW, {}, "base_version"),
    (f"{UPSERT}&when_not_matched_by_source_delete_filt=id", ROW, {}, "filter"),
    (UPSERT, ROW, {"x-pennon-base-version": "1"}, "x-pennon-base-version"),
    (UPSERT, ROW, {"base_version": "1"}, "base_version"),
    (UPSERT, ROW, {"if-match": "1"}, "if-match"),
    ("create?primary_keys=id&mode=overwrite", ROW, {}, "primary_keys"),
    ("delete_rows", b'{"keys": [1], "base_version": 1}', {}, "base_version"),
    ("delete_rows", b'{"keys": [1], "keys": []}', {}, "duplicate"),
    ("delete_rows", b"[null, [1]]", {}, "object"),
    ("drop?base_version=1", b"", {}, "base_version"),
    ("drop", b'{"base_version": 1}', {}, "base_version"),
    ("take?version=1", b'{"keys": [1]}', {}, "version"),
    ("count_rows?version=1", b"", {}, "version"),
    ("count_rows", b'{"filter": "id = 7"}', {}, "filter"),
    ("describe", b'{"verison": 1}', {}, "verison"),
    ("version/list?limit=1", b'{"limit": 2}', {}, "limit"),
    ("tags/create", b'{"tag": "a", "version": 1, "metadata": {}}', {}, "metadata"),
    (
        "version/create",
        b'{"version": 3, "manifest_path": "", "metadata": {"a": ""}}',
        {},
        "metadata",
    ),
]


def test_request_with_a_parameter_that_would_be_ignored_changes_nothing(table: RemoteTable) -> None:
    table.create(make_rows([1]), primary_key="id")
    version = table.upsert(make_rows([1], revision=1))
    for route, body, headers, expected_text in REFUSED_REQUESTS:
        path, _, query = route.partition("?")
        parameters: Any = [tuple(pair.split("=")) for pair in query.split("&") if pair]
        with pytest.raises(ApiError, match=f"^40[06] .*{expected_text}"):
            table.api.send("POST", f"/v1/table/{table.name}/{path}", body, parameters, headers)
    assert table.get_version() == version


def test_every_option_of_the_stock_client_is_accepted(table: RemoteTable) -> None:
    client, common = table.api.connect_namespace(), {"id": [table.name], "context": {"a": "b"}}
    table.create(make_rows([1]), primary_key="id")
    flags = {"with_table_uri": True, "load_detailed_metadata": True, "check_declared": True}
    assert client.describe_table(models.DescribeTableRequest(**common, **flags)).version == 1
    merge = models.MergeInsertIntoTableRequest(
        **common,
        on=["id"],
        when_matched_update_all=True,
        when_not_matched_insert_all=True,
        when_not_matched_by_source_delete=False,
        timeout="30s",
        use_index=False,
    )
    assert client.merge_insert_into_table(merge, ROW).num_updated_rows == 1
    assert client.list_table_tags(models.ListTableTagsRequest(**common, limit=5)).tags == {}
    assert table.post("version/list", b"null", limit=1, descending="true")["versions"]
    assert client.drop_table(models.DropTableRequest(**common)).id == [table.name]


@pytest.mark.parametrize(
    "fields", [{"context": {}}, {"context": {"a": "b"}, "identity": {"api_key": "unused"}}]
)
def test_route_with_no_fields_accepts_those_of_every_request(
    table: RemoteTable, fields: dict[str, Any]
) -> None:
    """The Java client always sends `context`."""
    for route in ["exists", "describe"]:
        table.api.post(f"/v1/namespace/$/{route}", fields)
    for route in ["drop", "deregister"]:
        assert table.create(make_rows([1])).post("tags/list", fields)["tags"] == {}
        assert table.post(route, fields | {"id": [table.name]})["id"] == [table.name]


def test_large_integers_may_be_decimal_strings(table: RemoteTable) -> None:
    large_key = 2**53 + 1
    table.create(make_rows([42, large_key]), primary_key="id")
    assert table.take(keys=[str(large_key)])["id"].to_pylist() == [large_key]
    taken = table.take(row_ids=["1", 0], version="1", table_id=str(table.get_id()))
    assert taken["id"].to_pylist() == [large_key, 42]
    table.delete(keys=["42"])
    assert scan_keys(table) == [large_key]
    assert table.post("count_rows", {"version": "1"}) == 2


@pytest.mark.parametrize(
    ("stored_key", "wrong_keys"),
    [(7, ["seven", "7.0", 7.5, 2**63, None, True, [7]]), ("7", [7, None])],
)
def test_key_of_another_type_is_refused(
    table: RemoteTable, stored_key: Any, wrong_keys: list[Any]
) -> None:
    table.create(pa.table({"id": [stored_key]}), primary_key="id")
    for key in wrong_keys:
        for route in ["take", "delete_rows"]:
            with pytest.raises(ApiError, match=r"400 InvalidInput.*key"):
                table.post(route, json.dumps({"keys": [stored_key, key]}).encode())
    assert table.post("count_rows") == 1
