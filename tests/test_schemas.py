"""`take` and `get` agree with pylance for every kind of schema."""

import datetime
import decimal
import random

import pyarrow as pa
import pytest
from cluster import RemoteTable
from rows import KEYED_SCHEMA, make_rows, scan_and_check_take, sort_rows

POINT = pa.struct([("x", pa.float64()), ("labels", pa.list_(pa.string()))])
POINTS = [{"x": 1.5, "labels": ["a", None]}, None, {"x": None, "labels": None}]
COLUMNS = {
    "boolean": pa.array([True, None, False]),
    "int8": pa.array([-128, None, 127], pa.int8()),
    "uint64": pa.array([2**64 - 1, None, 0], pa.uint64()),
    "float16": pa.array([1.5, None, -2.0], pa.float32()).cast(pa.float16()),
    "float64": pa.array([float("inf"), None, -0.25]),
    "decimal128": pa.array([decimal.Decimal("12.345"), None, 0], pa.decimal128(10, 3)),
    "decimal256": pa.array([decimal.Decimal("1e40"), None, 0], pa.decimal256(50, 2)),
    "date": pa.array([datetime.date(2020, 2, 29), None, datetime.date(1900, 1, 1)]),
    "time": pa.array([1, None, 86_399_000_000], pa.time64("us")),
    "timestamp": pa.array([1, None, 2**50], pa.timestamp("us", "UTC")),
    "duration": pa.array([1, None, -5], pa.duration("ms")),
    "string": pa.array(["héllo", None, ""]),
    "large_string": pa.array(["x" * 5000, None, ""], pa.large_string()),
    "binary": pa.array([b"\0\xff", None, b""]),
    "large_binary": pa.array([b"\0\xff", None, b""], pa.large_binary()),
    "fixed_binary": pa.array([b"abcd", None, b"\0\0\0\0"], pa.binary(4)),
    "dictionary": pa.array(["red", None, "red"]).dictionary_encode(),
    "null": pa.nulls(3),
    "list": pa.array([[1, None], None, []], pa.list_(pa.int32())),
    "large_list": pa.array([["a", None], None, []], pa.large_list(pa.string())),
    "nested_list": pa.array([[[1], None, []], None, [[None]]], pa.list_(pa.list_(pa.int16()))),
    "vector": pa.array([[1.0, 2.0], None, [3.0, None]], pa.list_(pa.float32(), 2)),
    "struct": pa.array(POINTS, POINT),
    "struct_list": pa.array([POINTS, None, []], pa.list_(POINT)),
    "map": pa.array([[("a", 1), ("b", None)], None, []], pa.map_(pa.string(), pa.int64())),
}


def make_typed_rows(first_key: int) -> pa.Table:
    schema = pa.schema([KEYED_SCHEMA.field("id")] + [(k, v.type) for k, v in COLUMNS.items()])
    return pa.table([pa.array(range(first_key, first_key + 3)), *COLUMNS.values()], schema=schema)


def check_reads_agree(table: RemoteTable) -> pa.Table:
    """Compares `take`, `get` and each one-column projection with pylance's scan."""
    dataset = table.open_lance()
    dataset.validate()
    scanned = scan_and_check_take(table, dataset)
    keys = scanned["id"].to_pylist()
    for name in dataset.schema.names:
        rows = table.take(keys=keys, version=dataset.version, columns=[name])
        assert rows.schema.field(name).type == scanned.schema.field(name).type
        assert rows[name].to_pylist() == scanned[name].to_pylist()
    return scanned.drop_columns("_rowid")


@pytest.mark.parametrize("creator", ["pennon", "pylance"])
def test_every_type_round_trips_through_both_writers(table: RemoteTable, creator: str) -> None:
    if creator == "pennon":
        table.create(make_typed_rows(0), primary_key="id")
    else:
        table.write_lance(make_typed_rows(0), "create", enable_stable_row_ids=True)
    table.insert(make_typed_rows(3))
    table.write_lance(make_typed_rows(6), "append")
    table.upsert(make_typed_rows(3))

    expected_rows = [row for key in (0, 3, 6) for row in make_typed_rows(key).to_pylist()]
    assert sort_rows(check_reads_agree(table)) == expected_rows


@pytest.mark.parametrize(
    ("row_bytes", "row_count"), [(100, 20_000), (4300, 1000), (50_000, 100), (1_000_000, 12)]
)
def test_rows_of_any_size_are_returned_whole(
    table: RemoteTable, row_bytes: int, row_count: int
) -> None:
    generator = random.Random(row_bytes)
    values = [generator.randbytes(row_bytes) for _ in range(2 * row_count)]
    rows = pa.table({"id": range(2 * row_count), "value": values})
    table.create(rows[:row_count], primary_key="id")
    table.write_lance(rows[row_count:].cast(table.open_lance().schema), "append")

    assert check_reads_agree(table).sort_by("id")["value"].to_pylist() == values


def test_reads_follow_added_altered_and_dropped_columns(table: RemoteTable) -> None:
    table.create(make_rows(range(20)), primary_key="id")
    table.delete(keys=[5])
    first_dataset = table.open_lance()

    table.open_lance().add_columns({"doubled": "id * 2"})
    assert all(len(fragment.data_files()) == 2 for fragment in table.open_lance().get_fragments())
    assert sort_rows(check_reads_agree(table))[6]["doubled"] == 14

    table.open_lance().add_columns(pa.field("absent", pa.string()))
    assert check_reads_agree(table)["absent"].null_count == 19

    table.open_lance().alter_columns({"path": "text", "name": "body"})
    table.open_lance().alter_columns({"path": "doubled", "data_type": pa.int32()})
    table.open_lance().drop_columns(["vector"])
    assert check_reads_agree(table).column_names == ["id", "body", "doubled", "absent"]

    partial_rows = pa.table({"id": [1, 2], "doubled": pa.array([-1, -2], pa.int32())})
    table.open_lance().merge_insert("id").when_matched_update_all().execute(partial_rows)
    new_row = {"id": 3, "body": "new", "doubled": 0, "absent": "present"}
    table.upsert(pa.Table.from_pylist([new_row], table.open_lance().schema))
    rows = sort_rows(check_reads_agree(table))
    assert [row["doubled"] for row in rows[:5]] == [0, -1, -2, 0, 8]
    assert rows[3] == new_row

    assert scan_and_check_take(table, first_dataset).num_rows == 19
