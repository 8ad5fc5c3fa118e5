"""The Python client commits the values that its input had when the client read them."""

import asyncio
import contextlib
import itertools
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import pennon

SCHEMA = pa.schema({"id": pa.int64(), "value": pa.int64()})


@pytest.fixture
def database(cluster):
    return pennon.connect(cluster.url, api_key=cluster.api_key)


def build_batch(key):
    return pa.record_batch([[key], [key]], schema=SCHEMA)


def build_periods(frequency):
    return pa.array(pd.period_range("2020-01-01", periods=1, freq=frequency).to_series())


@pytest.mark.parametrize(
    ("declared", "actual"),
    [
        (pa.array([{"a": 1, "b": 2}]), pa.StructArray.from_arrays([[2], [1]], ["b", "a"])),
        (pa.array([[1]]), pa.array([[1.0]])),
        (pa.array([1], pa.timestamp("s")), pa.array([1000], pa.timestamp("ms"))),
        (build_periods("D"), build_periods("M")),
    ],
    ids=["field_order", "element_type", "time_unit", "extension"],
)
def test_batch_that_differs_from_its_reader_is_refused(database, unique_name, declared, actual):
    schema = pa.schema({"value": declared.type})
    for options in [{}, {"schema": schema}]:
        reader = pa.RecordBatchReader.from_batches(schema, [pa.record_batch({"value": actual})])
        with pytest.raises(pennon.InvalidInputError, match="declared schema"):
            database.create_table(unique_name, reader, **options)


def test_batch_may_differ_in_nullability_and_metadata(database, unique_name):
    rows = pa.record_batch({"id": [1], "tags": [["a"]]})
    schema = pa.schema({"id": pa.int64(), "tags": pa.list_(pa.field("element", pa.string()))})
    table = database.create_table(unique_name, schema, primary_key="id")
    table.append(pa.RecordBatchReader.from_batches(table.snapshot().schema, [rows]))
    assert table.get([1]).to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("directory_name", [".", "absent"])
def test_long_reader_is_stored_whole_with_or_without_a_temporary_directory(
    database, unique_name, tmp_path, monkeypatch, directory_name
):
    monkeypatch.setenv("TMPDIR", str(tmp_path / directory_name))
    generator = np.random.default_rng(0)
    rows = pa.table({"id": range(700), "data": [generator.bytes(100_001) for _ in range(700)]})
    table = database.create_table(unique_name, rows.to_reader(30), primary_key="id")
    assert table.get(range(700))["data"].equals(rows["data"])


def test_retry_with_the_same_reader_writes_its_rows(database, unique_name):
    table = database.create_table(unique_name, SCHEMA, primary_key="id")
    snapshot, reader = table.snapshot(), pa.table({"id": [1], "value": [7]}).to_reader()
    table.append(build_batch(1))
    with pytest.raises(pennon.ConflictError):
        snapshot.upsert(reader)
    table.snapshot().upsert(reader)
    assert table.get([1]).to_pylist() == [{"id": 1, "value": 7}]


def test_reader_of_a_cancelled_write_is_not_written_in_part(cluster, unique_name):
    is_reading, is_cancelled = threading.Event(), threading.Event()

    def generate_batches():
        yield build_batch(0)
        is_reading.set()
        is_cancelled.wait(60)
        yield from map(build_batch, range(1, 5))

    async def cancel_and_repeat():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        table = await database.create_table(unique_name, SCHEMA)
        reader = pa.RecordBatchReader.from_batches(SCHEMA, generate_batches())
        task = asyncio.create_task(table.append(reader))
        await asyncio.to_thread(is_reading.wait, 60)
        task.cancel()
        await asyncio.wait([task])
        is_cancelled.set()
        with pytest.raises(pennon.InvalidInputError, match="new reader"):
            await table.append(reader)
        assert (await table.describe()).row_count == 0

    asyncio.run(cancel_and_repeat())


def test_slices_of_nested_types_keep_their_values(database, unique_name):
    point = pa.struct({"inner": pa.struct({"x": pa.int64(), "flag": pa.bool_()})})
    points = [{"inner": {"x": x, "flag": x % 3 == 0}} if x % 5 else None for x in range(24)]
    pairs = [points[index : index + 2] for index in range(0, 24, 2)]
    columns = {
        "point": pa.array(points, point).slice(7, 12),
        "fixed": pa.array(pairs, pa.list_(point, 2)),
        "list": pa.ListArray.from_arrays(list(range(13)), pa.array(points, point).slice(3)),
        "map": pa.array([[("key", pair[0])] for pair in pairs], pa.map_(pa.string(), point)),
    }
    nested = pa.StructArray.from_arrays(list(columns.values()), list(columns))
    rows = pa.table({"id": range(12), **columns, "nested": nested})
    table = database.create_table(unique_name, rows.to_reader(5), primary_key="id")
    assert table.get(range(12)).to_pylist() == rows.to_pylist()


def test_dictionary_keeps_the_extension_type_of_its_values_at_any_depth(database, unique_name):
    def build_rows(frequency):
        periods = pa.DictionaryArray.from_arrays([0], build_periods(frequency))
        return pa.table({"value": pa.StructArray.from_arrays([periods], ["period"])})

    table = database.create_table(unique_name, build_rows("D"))
    assert table.snapshot().schema.field("value").type[0].type == build_periods("D").type
    table.append(build_rows("D"))
    with pytest.raises(pennon.InvalidInputError, match="extension type"):
        table.append(build_rows("M"))


def test_categorical_timestamps_keep_their_zone(database, unique_name):
    times = pd.Series(pd.date_range("2020-01-01", periods=2, tz="Asia/Tokyo"))
    table = database.create_table(unique_name, pd.DataFrame({"time": times.astype("category")}))
    assert table.take([0, 1])["time"].to_pylist() == list(times)


def test_index_with_the_name_of_a_column_must_have_its_values(database, unique_name):
    frame = pd.DataFrame({"id": [1, 2], "name": ["a", "b"], "value": [3, 4]})
    table = database.create_table(unique_name, frame.set_index(["id", "name"]), primary_key="id")
    assert table.snapshot().schema.names == ["id", "name", "value"]
    table.upsert(frame.set_index(["id", "name"], drop=False))
    with pytest.raises(pennon.InvalidInputError, match="index"):
        table.upsert(frame.set_index(pd.Index([8, 9], name="id")))


def test_large_batch_with_shared_values_is_split_without_changing_them(database, unique_name):
    texts = pa.array([f"{index:05}" * 400 if index % 7 else None for index in range(6000)])
    offsets = list(range(0, 6001, 2))
    rows = pa.table(
        {
            "id": range(3000),
            "views": pa.ListArray.from_arrays(offsets, texts.cast(pa.string_view())),
            "labels": pa.ListArray.from_arrays(offsets, texts.dictionary_encode()),
        }
    )
    table = database.create_table(unique_name, rows, primary_key="id")
    assert table.get(range(3000)).to_pylist() == rows.to_pylist()


def test_numpy_days_are_stored_exactly_or_refused(database, unique_name):
    days = [np.datetime64("2024-01-01"), None, np.datetime64("NaT", "D")]
    table = database.create_table(unique_name, [{"day": day} for day in days])
    assert table.take(range(3))["day"].to_pylist() == [days[0].item(), None, None]
    with pytest.raises(pennon.InvalidInputError):
        table.append([{"day": np.datetime64(2**32, "D")}])


def test_iterator_of_keys_outlasts_a_change_of_the_key_type(cluster, database, unique_name):
    async def delete_wide_key():
        client = await pennon.connect_async(cluster.url, cluster.api_key)
        table = await client.create_table(
            unique_name, pa.table({"id": pa.array([1], pa.int32())}), "id"
        )
        dataset = database.open_table(unique_name).snapshot().to_lance()
        dataset.alter_columns({"path": "id", "data_type": pa.int64()})
        await table.append([{"id": 2**40}])
        await table.delete(iter([2**40]))
        assert (await table.describe()).row_count == 1

    asyncio.run(delete_wide_key())


def test_retry_with_an_exhausted_arrow_stream_is_refused(database, unique_name):
    class Stream:
        __slots__ = ()

        def __arrow_c_stream__(self, requested_schema=None):
            return reader.__arrow_c_stream__(requested_schema)

    table, stream = database.create_table(unique_name, build_batch(1), primary_key="id"), Stream()
    reader = pa.RecordBatchReader.from_batches(SCHEMA, [build_batch(1)])
    with pytest.raises(pennon.DuplicateKeyError):
        table.append(stream)
    with pytest.raises(pennon.InvalidInputError, match="new reader"):
        table.upsert(stream)


def test_reader_may_reuse_the_buffer_of_a_nested_dictionary(database, unique_name):
    values = np.zeros(5, np.int64)
    elements = pa.DictionaryArray.from_arrays([3, None], pa.array(values))
    batch = pa.record_batch({"values": pa.ListArray.from_arrays([0, 2], elements)})

    def generate_batches():
        for index in range(3):
            values[:] = index
            yield batch

    table = database.create_table(
        unique_name, pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    )
    assert table.take(range(3))["values"].to_pylist() == [[index, None] for index in range(3)]


class FailingBatches:
    """An iterator of three batches. With `has_failure`, it fails once, before the second."""

    def __init__(self, has_failure):
        self.keys = iter([0, None, 1, 2] if has_failure else [0, 1, 2])

    def __iter__(self):
        return self

    def __next__(self):
        if (key := next(self.keys)) is None:
            raise ConnectionError("the source has failed")
        return build_batch(key)


@pytest.mark.parametrize("can_restart", [True, False])
def test_partly_read_arrow_stream_is_written_whole_or_refused(database, unique_name, can_restart):
    class Stream:
        batches = None

        def __arrow_c_stream__(self, requested_schema=None):
            if self.batches is None or can_restart:
                self.batches = FailingBatches(has_failure=self.batches is None)
            return pa.RecordBatchReader.from_batches(SCHEMA, self.batches).__arrow_c_stream__()

    table, stream = database.create_table(unique_name, SCHEMA), Stream()
    with pytest.raises(Exception, match="the source has failed"):
        table.append(stream)
    for _ in range(2):
        with pytest.raises(pennon.InvalidInputError, match="new reader"):
            table.append(stream)
    assert table.snapshot().version == 1
    if can_restart:
        result = table.append(pa.RecordBatchReader.from_stream(stream))
        assert table.take(result.row_ids)["id"].to_pylist() == [0, 1, 2]


def test_retry_never_takes_the_next_page_of_a_stream(database, unique_name):
    keys = [1, 2]

    class PagedStream:
        def __arrow_c_stream__(self, requested_schema=None):
            return pa.table(build_batch(keys.pop(0))).__arrow_c_stream__()

    table = database.create_table(unique_name, build_batch(1), primary_key="id")
    stream, transaction_id = PagedStream(), database.create_transaction_id()
    for _ in range(2):
        with pytest.raises(pennon.DuplicateKeyError):
            table.append(stream, transaction_id=transaction_id)
        with pytest.raises(pennon.InvalidInputError, match="new reader"):
            table.upsert(stream)
    assert keys == [2]


def test_asyncio_reader_may_wait_for_the_default_executor(cluster, unique_name):
    async def append_rows():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        table, loop = await database.create_table(unique_name, SCHEMA), asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        batches = (
            asyncio.run_coroutine_threadsafe(asyncio.to_thread(build_batch, key), loop).result(30)
            for key in range(2)
        )
        return await table.append(pa.RecordBatchReader.from_batches(SCHEMA, batches))

    assert len(asyncio.run(append_rows()).row_ids) == 2


@pytest.mark.parametrize("is_thread_bound", [True, False])
def test_asyncio_reads_a_reader_on_one_other_thread(cluster, unique_name, is_thread_bound):
    connection, threads = sqlite3.connect(":memory:", check_same_thread=is_thread_bound), set()

    def generate_batches():
        for key in range(2):
            threads.add(threading.current_thread())
            yield build_batch(*connection.execute("SELECT ?", [key]).fetchone())

    async def append_rows():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        table = await database.create_table(unique_name, SCHEMA)
        expected_error = pytest.raises(sqlite3.ProgrammingError, match="same thread")
        with expected_error if is_thread_bound else contextlib.nullcontext():
            await table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches()))
        assert (await table.describe()).row_count == (0 if is_thread_bound else 2)

    with contextlib.closing(connection):
        asyncio.run(append_rows())
    assert len(threads) == 1
    assert threading.current_thread() not in threads


def test_json_keys_are_normalized_in_every_lookup(cluster, database, unique_name):
    keys = [f'{{"b": {index}, "a": 1.50}}' for index in range(2000)]
    schema = pa.schema({"id": pa.json_(), "value": pa.int64(), "other": pa.int64()})
    table = database.create_table(unique_name, schema, primary_key="id")
    table.append([{"id": key, "value": 0, "other": 7} for key in keys])
    snapshot = table.snapshot()
    table.upsert([{"id": key, "value": 1} for key in keys])
    assert snapshot.get([*keys, "[ 0 ]"])["value"].to_pylist() == [0] * len(keys)
    assert table.get(keys[:1], ["value", "other"]).to_pylist() == [{"value": 1, "other": 7}]
    with pytest.raises(pennon.InvalidInputError):
        table.get(["{"])
    table.delete(keys[1:])
    assert table.describe().row_count == 1


def test_asyncio_write_with_an_id_uses_the_schema_of_its_commit(cluster, database, unique_name):
    async def write_and_repeat():
        client = await pennon.connect_async(cluster.url, cluster.api_key)
        table = await client.create_table(unique_name, [{"id": 0}], "id")
        other_table, rows = database.open_table(unique_name), [{"id": 1, "labels": {"a": "b"}}]
        field = pa.field("labels", pa.map_(pa.string(), pa.string()))
        other_table.snapshot().to_lance().add_columns(field)
        transaction_id = client.create_transaction_id()
        result = await table.append(rows, transaction_id=transaction_id)
        other_table.snapshot().to_lance().drop_columns(["labels"])
        assert (
            database.open_table(unique_name).append(rows, transaction_id=transaction_id) == result
        )
        with pytest.raises(pennon.InvalidInputError, match="already used"):
            await table.append([{"id": 2, "labels": {}}], transaction_id=transaction_id)

    asyncio.run(write_and_repeat())


def test_write_with_an_id_names_the_column_that_was_renamed_during_it(
    database, unique_name, monkeypatch
):
    schema = pa.schema({"id": pa.int64(), "labels": pa.map_(pa.string(), pa.string())})
    table = database.create_table(unique_name, schema, primary_key="id")
    dataset, prepare_write = table.snapshot().to_lance(), table._delegate._prepare_write

    def rename_column_first(*arguments):
        if "labels" in dataset.schema.names:
            dataset.alter_columns({"path": "labels", "name": "tags"})
        return prepare_write(*arguments)

    monkeypatch.setattr(table._delegate, "_prepare_write", rename_column_first)
    with pytest.raises(pennon.InvalidInputError, match="labels"):
        table.append(
            [{"id": 1, "labels": {"a": "b"}}], transaction_id=database.create_transaction_id()
        )


def test_any_slice_of_lists_of_runs_keeps_its_values(database, unique_name):
    runs = pa.RunEndEncodedArray.from_arrays([2, 4, 5, 7], ["a", "b", None, "c"])[1:]
    lists = pa.ListArray.from_arrays([0, 0, 3, 3, None, 6], runs)
    columns = {
        "list": lists,
        "nested": pa.ListArray.from_arrays([0, 1, 1, 2, 3, 5], lists),
        "struct": pa.StructArray.from_arrays([lists, runs[:5]], ["list", "run"]),
        "dictionary": pa.DictionaryArray.from_arrays([0] * 5, lists[2:3]),
        "runs": pa.RunEndEncodedArray.from_arrays([2, 3, 5, 6, 7], lists)[1:6],
    }
    rows = pa.table(columns)
    table = database.create_table(unique_name, rows.schema)
    for start, end in itertools.combinations(range(6), 2):
        part = rows[start:end]
        assert table.take(table.append(part).row_ids).to_pylist() == part.to_pylist()


def test_arrow_scalars_of_any_type_are_values(database, unique_name):
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(8.0).reshape(2, 2, 2))
    columns = {
        "tensor": tensors,
        "struct": pa.StructArray.from_arrays([tensors], ["tensor"]),
        "run": pa.RunEndEncodedArray.from_arrays([1, 2], [7, 8]),
    }
    table = database.create_table(unique_name, pa.table(columns))
    result = table.append([{}, {name: column[1] for name, column in columns.items()}])
    expected_rows = [dict.fromkeys(columns), pa.table(columns).to_pylist()[1]]
    assert table.take(result.row_ids).to_pylist() == expected_rows


def test_whitespace_counts_toward_the_size_of_a_json_key(database, unique_name):
    schema = pa.schema({"id": pa.json_(), "value": pa.int64()})
    table, key = database.create_table(unique_name, schema, primary_key="id"), "[1]".ljust(1024)
    rows = [{"id": key, "value": 1}]
    for call, argument in [(table.append, rows), (table.upsert, rows), (table.get, [key])]:
        with pytest.raises(pennon.InvalidInputError, match="1023 bytes"):
            call(argument)
    table.append([{"id": key[:-1]}])
    assert table.get([key[:-1]])["id"].to_pylist() == ["[1]"]


def test_stream_of_structs_is_stored_exactly_or_refused(database, unique_name):
    rows = [{"id": 1, "value": 1}, {"id": 2, "value": 2}]
    table = database.create_table(unique_name, SCHEMA)
    arrow_type = pd.ArrowDtype(pa.struct(SCHEMA))
    for build_stream in [
        pd.Series,
        lambda values: pd.Series(values, dtype=arrow_type),
        lambda values: pa.chunked_array([values]),
    ]:
        assert table.take(table.append(build_stream(rows)).row_ids).to_pylist() == rows
        with pytest.raises(pennon.InvalidInputError):
            table.append(build_stream([*rows, None]))
        result = table.append(build_stream([None, *rows])[1:])
        assert table.take(result.row_ids).to_pylist() == rows


def test_run_end_lists_over_an_empty_string_slice_are_stored(database, unique_name):
    lists = pa.ListArray.from_arrays([0, 0], pa.array(["abc"]).slice(1))
    table = database.create_table(unique_name, pa.schema({"value": lists.type}))
    result = table.append(pa.table({"value": pa.RunEndEncodedArray.from_arrays([2], lists)}))
    assert table.take(result.row_ids)["value"].to_pylist() == [[], []]


@pytest.mark.parametrize(
    ("value", "path"), [(None, "value"), ([], r"value\[\]"), ({"a": None}, "value.a")]
)
def test_column_whose_type_cannot_be_inferred_is_refused(cluster, unique_name, value, path):
    database = pennon.connect(cluster.url, cluster.api_key)
    with pytest.raises(pennon.InvalidInputError, match=f'"{path}" has no value.*schema='):
        database.create_table(unique_name, [{"id": 1, "value": value}])


def test_json_column_takes_dicts_lists_and_text(cluster, unique_name):
    schema = pa.schema({"id": pa.int64(), "value": pa.json_()})
    table = pennon.connect(cluster.url, cluster.api_key).create_table(unique_name, schema, "id")
    values = [{"b": [1, None], "a": "é"}, [0.5, {}], '"text"', None]
    table.upsert([{"id": key, "value": value} for key, value in enumerate(values)])
    expected = ['{"a":"é","b":[1,null]}', "[0.5,{}]", '"text"', None]
    assert table.get(range(4))["value"].to_pylist() == expected
    for value in [{1: "a"}, {"a": float("nan")}, {"a": b"bytes"}]:
        with pytest.raises(pennon.InvalidInputError, match=r'"value".*value 1 .*as JSON text'):
            table.upsert([{"id": 0, "value": {}}, {"id": 1, "value": value}])


def test_refusal_of_a_value_names_its_row(cluster, unique_name):
    schema = pa.schema({"id": pa.string(), "count": pa.int8(), "text": pa.string()})
    table = pennon.connect(cluster.url, cluster.api_key).create_table(unique_name, schema, "id")
    rows = [{"id": f"k{index}", "count": 300 if index in (37, 80) else 1} for index in range(100)]
    with pytest.raises(pennon.InvalidInputError, match=r'"count".*\(row 37, key k37\)'):
        table.append(rows)
    with pytest.raises(pennon.InvalidInputError, match=r'"count".*\(key k37\)'):
        table.update(rows)
