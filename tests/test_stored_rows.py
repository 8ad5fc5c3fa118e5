"""Rows read the same from their files as in a Lance scan, whatever else the files hold."""

import json
import random
from typing import Any

import pyarrow as pa
import pytest
from bucket import PlainTable
from cluster import ApiError, Cluster, RemoteTable, wait_until
from rows import KEYED_SCHEMA, scan_and_check_take, sort_rows

import pennon

ID_FIELD = KEYED_SCHEMA.field("id")
POINT = pa.struct([pa.field("x", pa.int32(), nullable=False), ("label", pa.string())])
PACKED_KEY = "lance-encoding:packed"


def build_struct_field(child_type: pa.DataType, metadata: dict[str, str]) -> pa.Field:
    return pa.field("c", pa.struct({"x": child_type}), metadata=metadata)


def build_rows(field: pa.Field, values: Any, first_id: int = 0) -> pa.Table:
    ids = range(first_id, first_id + len(values))
    return pa.table([ids, values], pa.schema([ID_FIELD, field]))


def check_rows(table: RemoteTable) -> list[dict[str, Any]]:
    return sort_rows(scan_and_check_take(table, table.open_lance()).drop_columns("_rowid"))


def test_json_numbers_that_are_not_finite_survive_an_update(table: RemoteTable) -> None:
    infinity = float("inf")
    document = {
        "a": [None, '\\" null', -infinity, {"null": float("nan")}],
        "b": None,
        "c": infinity,
    }
    texts = [json.dumps(it, separators=(",", ":")) for it in [document, infinity, None]]
    values = pa.ListArray.from_arrays([0, 3], pa.array(texts, pa.json_()))
    rows = build_rows(pa.field("documents", values.type), values)
    table.write_lance(rows.append_column("rank", [[1]]), "create", enable_stable_row_ids=True)

    table.upsert(pa.table({"id": [0], "rank": [2]}))
    # Lance copies the binary form to a file, from which the node decodes it again.
    table.insert(pa.table({"id": [1]}))
    assert table.open_lance().optimize.compact_files().fragments_removed

    assert table.take(keys=[0])["documents"].to_pylist() == [texts]


@pytest.mark.parametrize("file_version", ["2.1", "2.2"])
@pytest.mark.parametrize("nesting", ["list", "large_list", "nested_list", "list_in_struct"])
def test_list_is_read_from_several_files_beside_deleted_rows(
    table: RemoteTable, file_version: str, nesting: str
) -> None:
    data_type, path, wrap = {
        "list": (pa.list_(POINT), "c.item", lambda it: it),
        "large_list": (pa.large_list(POINT), "c.item", lambda it: it),
        "nested_list": (pa.list_(pa.list_(POINT)), "c.item.item", lambda it: [it, []]),
        "list_in_struct": (pa.struct({"p": pa.list_(POINT)}), "c.p.item", lambda it: {"p": it}),
    }[nesting]
    lists = [
        [{"x": key, "label": f"l{key}"}] * (key % 4) if key % 7 else None for key in range(300)
    ]
    rows = build_rows(pa.field("c", data_type), [wrap(it) for it in lists])
    table.write_lance(rows, "create", data_storage_version=file_version, enable_stable_row_ids=True)
    table.delete(keys=list(range(0, 300, 5)))
    alteration: Any = {"path": f"{path}.x", "data_type": pa.int64()}
    table.open_lance().alter_columns(alteration)
    assert check_rows(table) == [row for row in rows.to_pylist() if row["id"] % 5]


@pytest.mark.parametrize("value_type", [pa.bool_(), pa.float16()])
def test_dictionary_of_any_values_is_read_and_written(
    table: RemoteTable, value_type: pa.DataType
) -> None:
    values = pa.DictionaryArray.from_arrays(
        pa.array([1, None, 0, 1], pa.int8()), pa.array([0, 1]).cast(value_type)
    )
    field = pa.field("c", values.type)
    table.write_lance(build_rows(field, values), "create", enable_stable_row_ids=True)
    table.insert(build_rows(field, values, first_id=4))
    assert [row["c"] for row in check_rows(table)] == 2 * values.to_pylist()


@pytest.mark.parametrize(
    ("field", "value", "file_version"),
    [
        (pa.field("c", pa.list_(pa.int32()), metadata={"packed": "true"}), [1], "2.2"),
        (pa.field("c", POINT, metadata={"lance-encoding:packed": "1"}), {"x": 1}, "2.2"),
        (pa.field("c", pa.list_(POINT, 1)), [{"x": 1}], "2.0"),
        (build_struct_field(pa.list_(pa.bool_(), 8), {"packed": "true"}), {"x": [True] * 8}, "2.0"),
        (build_struct_field(pa.int32(), {PACKED_KEY: "false"}), {"x": 1}, "2.0"),
        (build_struct_field(pa.int32(), {"packed": "no", PACKED_KEY: "true"}), {"x": 1}, "2.0"),
    ],
)
def test_value_that_lance_cannot_read_back_is_refused(
    table: RemoteTable, field: pa.Field, value: Any, file_version: str
) -> None:
    rows = build_rows(field, [value])
    table.write_lance(rows.schema.empty_table(), "create", data_storage_version=file_version)
    with pytest.raises(ApiError, match="cannot read back"):
        table.insert(rows)
    table.insert(pa.table({"id": [1]}))
    assert check_rows(table) == [{"id": 1, "c": None}]


def test_null_structs_stay_null_in_format_2_0(cluster: Cluster, table: RemoteTable) -> None:
    field = pa.field("meta", pa.struct({"name": pa.string(), "point": POINT}))
    values = [None, {"name": None, "point": None}, {"name": "a", "point": {"x": 1, "label": None}}]
    rows = build_rows(field, values * 20).append_column("rank", [[0] * 60])
    options = {"data_storage_version": "2.0", "enable_stable_row_ids": True}
    table.write_lance(rows.schema.empty_table(), "create", **options)
    native_table = pennon.connect(cluster.url, cluster.api_key).open_table(table.name)

    with native_table.pause_compaction():
        row_ids = native_table.append(rows).row_ids
        assert native_table.take(row_ids).to_pylist() == rows.to_pylist()
        native_table.update([{"id": key, "rank": 1} for key in range(30)])
        expected = [row | {"rank": int(row["id"] < 30)} for row in rows.to_pylist()]
        assert check_rows(table) == expected
        added_rows = build_rows(field, values * 100, first_id=60)
        native_table.append(added_rows)

    wait_until(lambda: len(table.open_lance().get_fragments()) == 3, "the table is compacted")
    assert check_rows(table) == expected + [row | {"rank": None} for row in added_rows.to_pylist()]
    assert table.open_lance().data_storage_version == "2.0"


def test_table_with_an_unknown_compression_is_compacted(table: RemoteTable) -> None:
    field = pa.field("c", pa.string(), metadata={"lance-encoding:compression": "gzip"})
    table.write_lance(build_rows(field, ["0"]), "create", enable_stable_row_ids=True)
    for key in range(1, 130):
        table.insert(build_rows(field, [str(key)], first_id=key))
    wait_until(lambda: len(table.open_lance().get_fragments()) < 100, "the table is compacted")
    assert check_rows(table) == [{"id": key, "c": str(key)} for key in range(130)]


def test_shuffled_update_of_uncached_rows_keeps_omitted_values(
    cluster: Cluster, table: RemoteTable
) -> None:
    generator = random.Random(0)
    values = [generator.randbytes(2000) for _ in range(40_000)]
    rows = build_rows(pa.field("value", pa.binary()), values).append_column("rank", [[0] * 40_000])
    plain_table = PlainTable(cluster, f"existing/{table.name}.lance")
    plain_table.write(rows, "create", enable_stable_row_ids=True)
    table.post("register", {"location": plain_table.uri})
    keys = generator.sample(range(44_000), 20_000)
    updates = [{"id": key, "rank": 1} if key % 3 else {"id": key, "value": b"new"} for key in keys]

    result = pennon.connect(cluster.url, cluster.api_key).open_table(table.name).update(updates)

    assert list(result.row_ids) == [key for key in keys if key < 40_000]
    updates_by_key = dict(zip(keys, updates, strict=True))
    expected = [row | updates_by_key.get(row["id"], {}) for row in rows.to_pylist()]
    assert sort_rows(table.open_lance().to_table()) == expected
