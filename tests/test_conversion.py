"""A write from Python stores exactly the given values, or is refused with the column's path."""

import datetime
import json
import os
import random
import re
import subprocess
import sys
import uuid
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from cluster import Cluster

import pennon

UTC = datetime.timezone.utc
NOON = datetime.datetime(2020, 1, 2, 12)
POINT = pa.struct([("x", pa.int8()), pa.field("y", pa.string(), nullable=False)])
SCHEMA = pa.schema(
    {
        "id": pa.int64(),
        "boolean": pa.bool_(),
        "int8": pa.int8(),
        "uint64": pa.uint64(),
        "float32": pa.float32(),
        "float64": pa.float64(),
        "decimal": pa.decimal128(30, 2),
        "date": pa.date32(),
        "time": pa.time32("s"),
        "local": pa.timestamp("ms"),
        "instant": pa.timestamp("ns", "Asia/Tokyo"),
        "duration": pa.duration("s"),
        "text": pa.string(),
        "binary": pa.binary(),
        "uuid": pa.uuid(),
        "json": pa.json_(),
        "tags": pa.list_(pa.string()),
        "vector": pa.list_(pa.float32(), 2),
        "point": POINT,
        "points": pa.list_(POINT),
        "map": pa.map_(pa.string(), pa.int8()),
    }
)


@pytest.fixture(scope="module")
def database(cluster: Cluster) -> pennon.Database:
    return pennon.connect(cluster.url, api_key=cluster.api_key)


@pytest.fixture(scope="module")
def typed_table(database: pennon.Database) -> pennon.Table:
    return database.create_table(f"t{uuid.uuid4().hex}", SCHEMA, primary_key="id")


def build_nested_list(depth: int) -> list[Any]:
    value: list[Any] = []
    for _ in range(depth):
        value = [value]
    return value


REFUSED_VALUES: list[tuple[str, list[Any]]] = [
    ("boolean", [1]),
    ("int8", [True]),
    ("int8", [1, True]),
    ("int8", [1.5]),
    ("int8", [128]),
    ("int8", ["1"]),
    ("int8", [Decimal("1.5")]),
    ("uint64", [-1]),
    ("uint64", [2**64]),
    ("uint64", [2.0**60]),
    ("float32", [2**24 + 1]),
    ("float32", [1e39]),
    ("float32", [0.5, 2**24 + 1]),
    ("vector[]", [[np.int32(2**24 + 1), 0.5]]),
    ("duration", [np.timedelta64(3, "10s")]),
    ("duration", [pd.Timedelta(np.timedelta64(2**60, "s"))]),
    ("local", [np.datetime64(3, "100ms")]),
    ("local", [pa.scalar(1, pa.timestamp("s")), pa.scalar(1, pa.timestamp("us"))]),
    ("float64", [0.5, 2**53 + 1]),
    ("float64", [0.5, np.int64(2**53 + 1)]),
    ("float64", [Decimal("0.1")]),
    ("decimal", [Decimal("0.001")]),
    ("decimal", [Decimal("NaN")]),
    ("decimal", [0.1]),
    ("date", [NOON]),
    ("date", [NOON.date(), NOON]),
    ("time", [datetime.time(1, 2, 3, 4)]),
    ("time", [datetime.time(1, tzinfo=UTC)]),
    ("local", [NOON.replace(microsecond=1)]),
    ("local", [NOON.replace(tzinfo=UTC)]),
    ("local", [pd.Timestamp("2020-01-02 00:00:00.000000001")]),
    ("local", [1]),
    ("instant", [NOON]),
    ("instant", [NOON.replace(tzinfo=UTC), NOON]),
    ("instant", [datetime.datetime(9999, 1, 1, tzinfo=UTC)]),
    ("duration", [datetime.timedelta(milliseconds=1)]),
    ("text", [b"bytes"]),
    ("text", ["a", b"bytes"]),
    ("text", ["\ud800"]),
    ("text", [object()]),
    ("binary", ["text"]),
    ("uuid", [b"short"]),
    ("json", [""]),
    ("json", [str(2**64)]),
    ("json", ["[" * 2000 + "]" * 2000]),
    ("tags", ["urgent"]),
    ("tags", [["a"], "urgent"]),
    ("tags", [{"a": "b"}]),
    ("tags[]", [[1]]),
    ("tags" + "[]" * 32, [build_nested_list(100_000)]),
    ("vector", [[1.0]]),
    ("vector[]", [np.array([1e39, 0])]),
    ("point.z", [{"y": "a", "z": 1}]),
    ("point.z", [{"y": "a", "z": None}]),
    ("point.y", [{"x": 1}]),
    ("point.1", [{1: 1}]),
    ("points[].x", [[{"x": 1.5, "y": "a"}]]),
    ("map[].value", [{"a": 1.5}]),
    ("map", [["ab"]]),
    ("unknown", [1]),
    ("text\0other", ["a"]),
]


@pytest.mark.parametrize(("path", "values"), REFUSED_VALUES, ids=range(len(REFUSED_VALUES)))
def test_value_that_would_change_is_refused(
    typed_table: pennon.Table, path: str, values: list[Any]
) -> None:
    name = re.split(r"[.\[]", path)[0]
    rows = [{"id": -1 - index, name: value} for index, value in enumerate(values)]
    with pytest.raises(pennon.InvalidInputError, match=re.escape(f'column "{path}"')):
        typed_table.append(rows)
    assert typed_table.get([-1]).num_rows == 0


EXACT_VALUES: dict[str, list[Any]] = {
    "boolean": [True, np.bool_(False)],
    "int8": [-128, np.uint64(127), 2.0],
    "uint64": [2**64 - 1, 0],
    "float32": [2**24, np.float16(0.5), float("-inf")],
    "float64": [0.1, 2**60],
    "decimal": [Decimal("0.10"), 10**27],
    "date": [NOON.date()],
    "time": [datetime.time(1, 2, 3)],
    "local": [NOON.replace(microsecond=1000)],
    "instant": [pd.Timestamp("2020-01-02 00:00:00.000000001-05:00"), NOON.replace(tzinfo=UTC)],
    "duration": [datetime.timedelta(days=-1)],
    "text": ["", np.str_("é")],
    "binary": [b"\xff", bytearray(b"a")],
    "uuid": [uuid.UUID(int=7)],
    "json": ['{"a":[18446744073709551615,"\\n"]}'],
    "tags": [[], ["a", None]],
    "vector": [[0.5, 1], [None, 2.0]],
    "point": [{"x": None, "y": "a"}],
    "points": [[None, {"x": 1, "y": ""}], []],
    "map": [[("a", 1), ("b", None)], []],
}


def test_exact_values_are_stored_from_dicts_and_pandas(
    database: pennon.Database, unique_name: str
) -> None:
    rows = [
        {"id": index}
        | {name: [*values, *[None] * 4][index] for name, values in EXACT_VALUES.items()}
        for index in range(4)
    ]
    table = database.create_table(unique_name, rows, "id", schema=SCHEMA)
    for data in (rows, pd.DataFrame(rows, dtype=object)):
        assert table.get(range(4)).to_pylist() == rows
        table.upsert(data)
    assert table.snapshot().to_lance().to_table().sort_by("id").to_pylist() == rows


def test_equivalent_forms_are_converted(typed_table: pennon.Table) -> None:
    vector = np.array([0.1, 2], np.float64)
    first_row = {"id": 1, "vector": vector, "map": {"a": 1}, "point": {"y": "a"}, "text": pd.NA}
    typed_table.append([first_row, {"id": 2, "map": {}}])
    typed_table.append([{"id": 3, "map": {}, "tags": np.array(["a"])}])
    typed_table.append(pd.DataFrame({"id": [4], "text": [np.nan], "int8": [2.0]}).set_index("id"))
    columns = ["vector", "map", "point", "text", "tags", "int8"]
    assert typed_table.get([1, 2, 3, 4], columns).to_pydict() == {
        "vector": [[float(np.float32(0.1)), 2.0], None, None, None],
        "map": [[("a", 1)], [], [], None],
        "point": [{"x": None, "y": "a"}, None, None, None],
        "text": [None] * 4,
        "tags": [None, None, ["a"], None],
        "int8": [None, None, None, 2],
    }


def test_json_keeps_its_meaning(database: pennon.Database, unique_name: str) -> None:
    generator = random.Random(0)
    characters = [*"\"\\/'\b\f\n\r\t\0\x1f\x7f\u2028é\U0001f600u{}", "\\u0041"]
    texts = ["".join(generator.choices(characters, k=4)) for _ in range(300)]
    floats = [generator.random() * 10.0 ** generator.randint(-320, 308) for _ in range(300)]
    documents = [
        json.dumps({text: [text, number]}, ensure_ascii=generator.random() < 0.5)
        for text, number in zip(texts, floats, strict=True)
    ]
    documents += ['"\\/"', "-0", "1E2", "0.10", "1e+19", " null ", str(-(2**63)), "0." + "3" * 90]
    documents += ["12345678901234567890.5", "9007199254740993", "1" + "0" * 80 + ".0"]
    table = database.create_table(unique_name, pa.table({"v": pa.array(documents, pa.json_())}))
    stored_documents = table.take(range(len(documents)))["v"].to_pylist()
    assert list(map(json.loads, stored_documents)) == list(map(json.loads, documents))


def test_rows_and_columns_are_not_dropped(typed_table: pennon.Table) -> None:
    with pytest.raises(pennon.InvalidInputError, match='"text" is repeated'):
        typed_table.append(pd.DataFrame([[9, "a", "b"]], columns=["id", "text", "text"]))
    with pytest.raises(pennon.InvalidInputError, match='"id"'):
        typed_table.append([{}])


def test_create_converts_to_the_given_schema_as_a_write_does(
    database: pennon.Database, unique_name: str
) -> None:
    schema = pa.schema({"point": POINT, "text": pa.string()})
    for data, cause in [
        (pa.table({"point": [{"x": 1, "y": "a", "z": 2}]}), '"point.z" is not in'),
        (pl.DataFrame({"text": [1]}), '"text" has type Int64'),
    ]:
        with pytest.raises(pennon.InvalidInputError, match=cause):
            database.create_table(unique_name, data, schema=schema)  # type: ignore[arg-type]
    with pytest.raises(pennon.InvalidInputError, match='"vector" has a list of 1 values'):
        database.create_table(unique_name, [{"vector": [1.0, 2.0]}, {"vector": [1.0]}])


def test_stale_schema_does_not_round_values(database: pennon.Database, unique_name: str) -> None:
    table = database.create_table(unique_name, pa.table({"v": pa.array([1], pa.float32())}))
    table.snapshot().to_lance().alter_columns({"path": "v", "data_type": pa.float64()})
    assert table.take(table.append([{"v": 0.1}]).row_ids).to_pylist() == [{"v": 0.1}]


@pytest.mark.parametrize(
    "keys",
    [["1"], [1.0], [True], [None], [2**63], [[1]], pa.array(["1"]), pd.DataFrame({"id": [1]})],
    ids=range(8),
)
def test_key_of_another_type_is_an_error(typed_table: pennon.Table, keys: Any) -> None:
    for use_keys in (typed_table.get, typed_table.snapshot().get, typed_table.delete):
        with pytest.raises(pennon.InvalidInputError):
            use_keys(keys)


@pytest.mark.parametrize("row_ids", [[True], [1.0], [-1], ["1"], np.array([True])], ids=range(5))
def test_row_id_of_another_type_is_an_error(typed_table: pennon.Table, row_ids: Any) -> None:
    with pytest.raises(pennon.InvalidInputError, match="row id"):
        typed_table.take(row_ids)


def test_timestamp_key_is_converted_exactly(database: pennon.Database, unique_name: str) -> None:
    table = database.create_table(
        unique_name, pa.table({"at": pa.array([NOON], "timestamp[s]")}), "at"
    )
    assert table.get([NOON]).num_rows == table.get(np.array([NOON], "datetime64[ns]")).num_rows == 1
    with pytest.raises(pennon.InvalidInputError, match="cannot hold exactly"):
        table.delete([NOON.replace(microsecond=1)])


EPOCH_WITH_OFFSET = datetime.datetime(
    1970, 1, 1, tzinfo=datetime.timezone(datetime.timedelta(microseconds=-5))
)


@pytest.mark.parametrize(
    ("data_type", "values", "expected_ticks"),
    [
        (pa.timestamp("s"), [pd.Timestamp(np.datetime64(10**12, "s"))], [10**12]),
        (pa.timestamp("s"), [pd.Timestamp(np.datetime64(-(10**11), "s"))], [-(10**11)]),
        (
            pa.timestamp("us", "UTC"),
            [NOON.replace(1970, 1, 1, 0, tzinfo=UTC), EPOCH_WITH_OFFSET],
            [0, 5],
        ),
        (pa.duration("s"), [pd.Timedelta(np.timedelta64(10**12, "s"))], [10**12]),
        (pa.duration("ns"), [pd.Timedelta(-1), datetime.timedelta(seconds=1)], [-1, 10**9]),
    ],
    ids=range(5),
)
def test_time_is_stored_with_its_ticks(
    database: pennon.Database,
    unique_name: str,
    data_type: pa.DataType,
    values: list[Any],
    expected_ticks: list[int],
) -> None:
    table = database.create_table(unique_name, pa.schema({"v": data_type}))
    row_ids = table.append([{"v": value} for value in values]).row_ids
    assert table.take(row_ids)["v"].cast(pa.int64()).to_pylist() == expected_ticks


def test_integer_in_an_inferred_vector_is_not_rounded(
    database: pennon.Database, unique_name: str
) -> None:
    with pytest.raises(pennon.InvalidInputError, match=re.escape('"vector[]"')):
        database.create_table(unique_name, [{"vector": [2**24 + 1, 0.5]}])


def test_pandas_categories_convert_as_values_do(typed_table: pennon.Table) -> None:
    dates = pd.Categorical(pd.Index([NOON.date(), NOON], dtype=object))
    with pytest.raises(pennon.InvalidInputError, match=r'"date" .* mixes'):
        typed_table.append(pd.DataFrame({"id": [20, 21], "date": dates}))
    dates = pd.Categorical([None, NOON.date()])
    typed_table.append(pd.DataFrame({"id": [20, 21], "date": dates}))
    assert typed_table.get([20, 21])["date"].to_pylist() == [None, NOON.date()]


@pytest.mark.parametrize(
    "convert_keys",
    [
        lambda keys: keys,
        lambda keys: keys.to_pylist(),
        lambda keys: keys.to_numpy(),
        lambda keys: keys.to_pandas(),
        lambda keys: pd.Index(keys.to_pandas()),
        pl.Series,
    ],
    ids=["pyarrow", "list", "numpy", "pandas", "index", "polars"],
)
def test_keys_keep_their_nanoseconds(
    database: pennon.Database, unique_name: str, convert_keys: Any
) -> None:
    times = pa.array([10**18, 10**18 + 1, 10**18 + 999], pa.timestamp("ns"))
    table = database.create_table(unique_name, pa.table({"at": times, "n": [0, 1, 2]}), "at")
    keys = convert_keys(times[1:])
    assert table.get(keys)["n"].to_pylist() == table.snapshot().get(keys)["n"].to_pylist() == [1, 2]
    table.delete(keys)
    assert table.get(times)["n"].to_pylist() == [0]


def test_stale_schema_does_not_change_the_unit_of_keys(
    database: pennon.Database, unique_name: str
) -> None:
    times = pa.array([1, 1000], pa.timestamp("s"))
    table = database.create_table(unique_name, pa.table({"at": times, "n": [0, 1]}), "at")
    table.snapshot().to_lance().alter_columns({"path": "at", "data_type": pa.timestamp("ms")})
    assert table.get(times[1:])["n"].to_pylist() == [1]
    # Opening an old version caches its schema.
    assert table.snapshot(1).schema.field("at").type == times.type
    table.delete(times[1:])
    assert table.take([0, 1])["n"].to_pylist() == [0]


@pytest.mark.parametrize("source_type", [pa.date32(), pa.date64()])
@pytest.mark.parametrize("key_type", [pa.date32(), pa.date64()])
def test_delete_converts_date_keys(
    database: pennon.Database, unique_name: str, source_type: pa.DataType, key_type: pa.DataType
) -> None:
    dates = pa.array([datetime.date(1969, 1, 1), NOON.date()], key_type)
    table = database.create_table(unique_name, pa.table({"at": dates, "n": [0, 1]}), "at")
    table.delete(dates[1:].cast(source_type).dictionary_encode())
    assert table.get(dates)["n"].to_pylist() == [0]


def test_repeat_of_a_delete_matches_after_the_unit_of_keys_changed(
    database: pennon.Database, unique_name: str
) -> None:
    times = pa.array([1, 2, 1000], pa.timestamp("s"))
    table = database.create_table(unique_name, pa.table({"at": times, "n": [0, 1, 2]}), "at")
    transaction_id = database.create_transaction_id()
    version = table.delete(times[2:], transaction_id=transaction_id).version
    table.snapshot().to_lance().alter_columns({"path": "at", "data_type": pa.timestamp("ms")})
    assert table.delete(times[2:], transaction_id=transaction_id).version == version
    with pytest.raises(pennon.InvalidInputError, match="already used"):
        table.delete(pa.array([1000], pa.timestamp("ms")), transaction_id=transaction_id)
    assert table.get(times)["n"].to_pylist() == [0, 1]


@pytest.mark.parametrize("path", ["v", "v[]", "v.x"])
@pytest.mark.parametrize("convert_rows", [list, lambda rows: pd.DataFrame(rows, dtype=object)])
def test_stale_schema_does_not_round_integers_among_floats(
    database: pennon.Database, unique_name: str, path: str, convert_rows: Any
) -> None:
    def build_rows(*values: float) -> Any:
        return convert_rows([{"v": {"v": x, "v[]": [x], "v.x": {"x": x}}[path]} for x in values])

    table = database.create_table(unique_name, build_rows(0.5, 2**24 + 1))
    assert "pennon:" not in table.snapshot().schema.to_string(truncate_metadata=False)
    float32 = pa.float32()
    data_type = {"v": float32, "v[]": pa.list_(float32), "v.x": pa.struct({"x": float32})}[path]
    table.snapshot().to_lance().add_columns(pa.field("narrow", data_type))
    table.snapshot().to_lance().drop_columns(["v"])
    table.snapshot().to_lance().alter_columns({"path": "narrow", "name": "v"})
    # Opening an old version caches its schema.
    assert table.snapshot(1).schema.field("v").type != data_type
    with pytest.raises(pennon.InvalidInputError, match=re.escape(f'"{path}" has an integer')):
        table.append(build_rows(0.5, 2**24 + 1))
    row_ids = table.append(build_rows(0.5, 2**24)).row_ids
    assert table.take(row_ids)["v"].to_pylist() == list(pd.DataFrame(build_rows(0.5, 2**24))["v"])


def test_integers_among_the_floats_of_a_map_are_not_rounded(
    database: pennon.Database, unique_name: str
) -> None:
    schema = pa.schema({"v": pa.map_(pa.string(), pa.float32())})
    with pytest.raises(pennon.InvalidInputError, match="has an integer"):
        database.create_table(unique_name, [{"v": {"a": 0.5, "b": 2**24 + 1}}], schema=schema)


def test_polars_objects_are_refused_as_a_column_and_exact_as_keys(
    database: pennon.Database, unique_name: str
) -> None:
    keys = pl.Series("id", [uuid.UUID(int=1)], dtype=pl.Object)
    with pytest.raises(pennon.InvalidInputError, match='"id" has the Polars type Object'):
        database.create_table(unique_name, keys.to_frame())
    table = database.create_table(unique_name, [{"id": keys[0], "data": b""}], "id")
    with pytest.raises(pennon.InvalidInputError, match='"data" has the Polars type Object'):
        table.append(pl.DataFrame({"id": [bytes(16)], "data": keys}))
    assert table.get(keys)["id"].to_pylist() == [keys[0]]


def build_periods(frequency: str) -> pa.Array:
    return pa.array(pd.PeriodIndex.from_ordinals([7], freq=frequency).array)


def build_tensors(shape: list[int], **parameters: Any) -> pa.Array:
    storage = pa.array([range(6)], pa.list_(pa.int8(), 6))
    return pa.ExtensionArray.from_storage(
        pa.fixed_shape_tensor(pa.int8(), shape, **parameters), storage
    )


NESTINGS = {
    "v": lambda array: array,
    "v.a": lambda array: pa.StructArray.from_arrays([array], ["a"]),
    "v[]": lambda array: pa.ListArray.from_arrays([0, 1], array),
    "v[].value": lambda array: pa.MapArray.from_arrays([0, 1], pa.array(["k"]), array),
}


@pytest.mark.parametrize("path", NESTINGS)
def test_other_extension_type_is_refused(
    database: pennon.Database, unique_name: str, path: str
) -> None:
    months, matrices = build_periods("M"), build_tensors([2, 3])
    cases = [
        (months, months.storage, [build_periods("D")]),
        (months.storage, months.storage, [months, pa.array([1], pa.int8()).view(pa.bool8())]),
        (matrices.storage, build_tensors([6]), [matrices]),
        (
            matrices,
            build_tensors([2, 3], permutation=[0, 1]),
            [build_tensors([3, 2]), build_tensors([2, 3], permutation=[1, 0])],
        ),
    ]
    for index, (initial_values, equal_values, other_arrays) in enumerate(cases):
        rows = pa.table({"v": NESTINGS[path](initial_values)})
        table = database.create_table(f"{unique_name}_{index}", rows)
        for array in other_arrays:
            with pytest.raises(pennon.InvalidInputError, match=re.escape(f'"{path}" has the ext')):
                table.append(pa.table({"v": NESTINGS[path](array)}))
        table.append(rows)
        table.append(pa.table({"v": NESTINGS[path](equal_values)}))
        assert table.take(range(4)) == pa.concat_tables([rows] * 3)


def test_key_of_another_extension_type_is_refused(
    database: pennon.Database, unique_name: str
) -> None:
    table = database.create_table(unique_name, pa.table({"id": build_periods("M")}), "id")
    for keys in (build_periods("D"), build_periods("D").to_pandas(), list(build_periods("D"))):
        with pytest.raises(pennon.InvalidInputError, match='"id" has the extension type'):
            table.delete(keys)
    assert table.get(build_periods("M").to_pandas()).num_rows == 1


def test_write_works_while_another_thread_imports_pandas(
    cluster: Cluster, typed_table: pennon.Table
) -> None:
    # A module is in `sys.modules`, without its attributes, for as long as its import runs.
    program = f"""
import sys, types, pennon, pyarrow
rows = pyarrow.table({{"id": [100]}}).to_reader()
sys.modules.update(pandas=types.ModuleType("pandas"), polars=types.ModuleType("polars"))
pennon.connect().open_table({typed_table.name!r}).append(rows)
"""
    environment = os.environ | {"PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.api_key}
    subprocess.run([sys.executable, "-c", program], env=environment, check=True)
