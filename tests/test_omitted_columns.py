"""Writes that omit columns, and the writes of a snapshot."""

import asyncio
import re
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable, encode_ipc, wait_until
from lance.commit import CommitConflictError

import pennon

SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64()),
        pa.field("count", pa.int64(), nullable=False),
        pa.field("text", pa.string()),
        pa.field("vector", pa.list_(pa.float32(), 2)),
        pa.field("label", pa.dictionary(pa.int8(), pa.string())),
    ]
)


def build_row(key: int, **values: Any) -> dict[str, Any]:
    return {"id": key, "count": 0, "text": f"t{key}", "vector": [key, 1], "label": "a"} | values


@pytest.fixture
def database(cluster: Cluster) -> pennon.Database:
    return pennon.connect(cluster.url, api_key=cluster.api_key)


@pytest.fixture
def memories(database: pennon.Database, unique_name: str) -> pennon.Table:
    return database.create_table(unique_name, list(map(build_row, range(3))), "id", schema=SCHEMA)


def assert_rows(table: pennon.Table, expected: list[dict[str, Any]]) -> None:
    snapshot = table.snapshot()
    assert snapshot.get([row["id"] for row in expected]).to_pylist() == expected
    assert snapshot.to_lance().to_table().sort_by("id").to_pylist() == expected


PAIR = pa.struct({"a": pa.int64(), "b": pa.int64()})
NESTED_PAIRS: dict[str, tuple[Callable[[pa.DataType], pa.DataType], Callable[[Any], Any]]] = {
    "v.b": (lambda pair: pair, lambda pair: pair),
    "v.inner.b": (lambda pair: pa.struct({"inner": pair}), lambda pair: {"inner": pair}),
    "v[].b": (pa.list_, lambda pair: [pair]),
    "v[].value.b": (lambda pair: pa.map_(pa.string(), pair), lambda pair: [("k", pair)]),
}


@pytest.mark.parametrize("path", NESTED_PAIRS)
def test_omitted_struct_field_is_refused_except_in_an_append(
    cluster: Cluster, database: pennon.Database, unique_name: str, path: str
) -> None:
    nest_type, nest_value = NESTED_PAIRS[path]
    rows = [{"id": key, "v": nest_value({"a": 1, "b": 2})} for key in range(2)]
    schema = pa.schema({"id": pa.int64(), "v": nest_type(PAIR)})
    table = database.create_table(unique_name, rows, "id", schema=schema)
    partial_row = {"id": 0, "v": nest_value({"a": 3})}
    partial_schema = schema.set(1, pa.field("v", nest_type(pa.struct([PAIR.field("a")]))))
    partial_table = pa.Table.from_pylist([partial_row], partial_schema)
    mixed_rows = [rows[1], partial_row]

    for data in ([partial_row], mixed_rows, pd.DataFrame(mixed_rows), partial_table):
        for write in (table.upsert, table.update, table.snapshot().upsert):
            with pytest.raises(pennon.InvalidInputError, match=re.escape(f'"{path}" is omitted')):
                write(data)
    with pytest.raises(ApiError, match="is omitted"):
        RemoteTable(cluster.api, unique_name).upsert(partial_table)
    assert_rows(table, rows)

    null_field = nest_value({"a": 3, "b": None})
    table.append([partial_row | {"id": 2}])
    table.upsert([{"id": 0, "v": null_field}, {"id": 1}, {"id": 3, "v": None}])
    values = [null_field, rows[1]["v"], null_field, None]
    assert_rows(table, [{"id": key, "v": value} for key, value in enumerate(values)])


def test_each_row_keeps_the_columns_that_it_omits(memories: pennon.Table) -> None:
    rows: list[dict[str, Any]] = [
        {"id": 2, "text": None},
        {"id": 9, "count": 9},
        {"id": 0, "count": 5, "label": "b"},
    ]
    assert memories.upsert(rows).row_ids == [2, 3, 0]
    new_row = dict.fromkeys(SCHEMA.names) | {"id": 9, "count": 9}
    assert_rows(
        memories,
        [build_row(0, count=5, label="b"), build_row(1), build_row(2, text=None), new_row],
    )


def test_new_row_must_have_its_key_and_the_columns_that_cannot_be_null(
    memories: pennon.Table,
) -> None:
    with pytest.raises(pennon.InvalidInputError, match="count"):
        memories.upsert([{"id": 0, "text": "kept back"}, {"id": 9, "text": "new"}])
    for rows in [[{"text": "a"}], [{"id": 0}, {"text": "a"}], [{"id": 0}, {"id": 0}]]:
        with pytest.raises(pennon.InvalidInputError, match=r"id|primary key"):
            memories.update(rows)  # type: ignore[arg-type]
    assert memories.snapshot().version == 1


def test_transaction_id_is_bound_to_the_keys_of_an_update(
    database: pennon.Database, memories: pennon.Table
) -> None:
    transaction_id, rows = database.create_transaction_id(), [{"id": 0, "count": 1}]
    result = memories.update(rows, transaction_id=transaction_id)
    assert memories.update(rows, transaction_id=transaction_id) == result
    with pytest.raises(pennon.InvalidInputError, match="already used"):
        memories.update([{"id": 1, "count": 1}], transaction_id=transaction_id)


def test_update_inserts_nothing(cluster: Cluster, memories: pennon.Table) -> None:
    assert memories.update([{"id": 7, "text": "new"}, {"id": 1, "text": "new"}]).row_ids == [1]
    assert memories.update([build_row(8)]).row_ids == []
    reply = RemoteTable(cluster.api, memories.name).post(
        "merge_insert",
        pa.table({"id": [2, 9], "count": [4, 4]}),
        on="id",
        when_matched_update_all="true",
    )
    assert (reply["num_updated_rows"], reply["num_inserted_rows"]) == (1, 0)
    assert_rows(memories, [build_row(0), build_row(1, text="new"), build_row(2, count=4)])
    assert memories.get([7, 8, 9]).num_rows == 0


def test_concurrent_upserts_of_different_columns_keep_each_others_values(
    cluster: Cluster, memories: pennon.Table
) -> None:
    values: dict[str, Callable[[int], Any]] = {"count": int, "text": str, "label": str}
    barrier = threading.Barrier(len(values), timeout=120)

    def upsert_column(writer: RemoteTable, name: str) -> None:
        for revision in range(1, 9):
            # A body of unknown length is committed by the node that receives it, not the primary.
            writer.upsert(iter([encode_ipc(pa.table({"id": [1], name: [values[name](revision)]}))]))
            barrier.wait()
            row = memories.get([1]).to_pylist()[0]
            barrier.wait()
            assert row == build_row(1, count=revision, text=str(revision), label=str(revision))

    writers = [RemoteTable(api, memories.name) for api in cluster.get_node_apis()]
    with ThreadPoolExecutor(len(values)) as executor:
        list(executor.map(upsert_column, writers, values))


def test_streamed_upsert_keeps_omitted_values_that_are_edited_meanwhile(
    cluster: Cluster, database: pennon.Database, unique_name: str
) -> None:
    keys = range(6000)
    rows = pa.table({"id": keys, "count": [0] * len(keys), "text": [""] * len(keys)})
    table = database.create_table(unique_name, rows, "id")
    is_done = threading.Event()

    def increment_count() -> int:
        count = 0
        while not is_done.is_set() or count == 0:
            count += 1
            table.update([{"id": 5, "count": count}])
            assert table.get([5])["count"].to_pylist() == [count]
        return count

    # The rows are several files, and the second write expands to as many.
    texts = pa.table({"id": keys, "text": [f"{key:05}" * 2000 for key in keys]})
    with ThreadPoolExecutor(1) as executor:
        final_count = executor.submit(increment_count)
        try:
            table.upsert(texts)
        finally:
            is_done.set()
    counts = pa.table({"id": keys[6:], "count": keys[6:]})
    RemoteTable(cluster.api, unique_name).upsert(iter([encode_ipc(counts)]))
    scanned = table.snapshot().to_lance().to_table().sort_by("id")
    assert scanned["text"].equals(texts["text"])
    assert scanned["count"].to_pylist() == [0] * 5 + [final_count.result(), *keys[6:]]


def test_writers_that_do_not_know_a_new_column_keep_working(memories: pennon.Table) -> None:
    is_done = threading.Event()

    def upsert_rows() -> None:
        while not is_done.is_set():
            memories.upsert([build_row(2)])

    def wait_for_upserts() -> None:
        version = memories.snapshot().version + 2
        wait_until(lambda: upserts.done() or memories.snapshot().version >= version, "upserts land")

    def add_column() -> bool:
        # Lance itself refuses the commit if an upsert has landed since the dataset was opened.
        with suppress(CommitConflictError):
            memories.snapshot().to_lance().add_columns(pa.field("extra", pa.int64()))
            return True
        return False

    with ThreadPoolExecutor(1) as executor:
        upserts = executor.submit(upsert_rows)
        try:
            wait_for_upserts()
            wait_until(add_column, "the column is added")
            wait_for_upserts()
        finally:
            is_done.set()
        upserts.result()
    memories.update([{"id": 0, "extra": 7}])
    memories.upsert(pa.Table.from_pylist([build_row(0, count=1)], SCHEMA))
    memories.append(pa.Table.from_pylist([build_row(3)], SCHEMA))
    expected = [build_row(0, count=1, extra=7), *(build_row(key, extra=None) for key in [1, 2, 3])]
    assert_rows(memories, expected)


def test_column_that_is_added_during_an_upload_does_not_reject_it(table: RemoteTable) -> None:
    table.create(pa.table({"id": [0], "count": [1], "text": [""]}), primary_key="id")
    rows = pa.table({"id": range(8000), "text": ["x" * 10_000] * 8000})
    body = encode_ipc(pa.Table.from_batches(rows.to_batches(max_chunksize=100)))

    def send_rows() -> Iterator[bytes]:
        # No socket buffers this much, so the node has chosen the schema when the column is added.
        yield body[:-1000]
        table.open_lance().add_columns(pa.field("extra", pa.int64()))
        yield body[-1000:]

    table.upsert(send_rows())
    taken = table.take(keys=[0, 7999], columns=["count", "extra"]).drop("_rowid")
    assert taken.to_pydict() == {"count": [1, None], "extra": [None, None]}


def test_write_in_flight_during_a_backfill_is_rejected_and_its_retry_lands(
    cluster: Cluster, memories: pennon.Table
) -> None:
    rows = pa.Table.from_pylist([build_row(0, count=5)], SCHEMA)
    transaction_id = cluster.api.post("/v1/transaction-id")["transaction_id"]
    memories.snapshot().to_lance().add_columns({"extra": "count + 1"})
    with pytest.raises(pennon.ConflictError, match="omits columns"):
        memories.upsert(rows, transaction_id=transaction_id)
    memories.upsert(rows)
    assert memories.get([0]).select(["count", "extra"]).to_pylist() == [{"count": 5, "extra": 1}]


def test_write_after_a_backfill_lands_although_its_clock_lags(
    cluster: Cluster, memories: pennon.Table
) -> None:
    memories.snapshot().to_lance().add_columns({"extra": "count + 1"})
    current_id = uuid.UUID(cluster.api.post("/v1/transaction-id")["transaction_id"])
    lag_ms, timestamp_shift = 100, 80
    lagging_id = uuid.UUID(int=current_id.int - (lag_ms << timestamp_shift))
    memories.upsert([build_row(0, count=5)], transaction_id=str(lagging_id))
    assert memories.get([0]).select(["count", "extra"]).to_pylist() == [{"count": 5, "extra": 1}]


def test_append_in_flight_during_the_backfill_of_a_struct_field_is_rejected(
    database: pennon.Database, unique_name: str
) -> None:
    table = database.create_table(unique_name, [{"v": {"a": 1}}])
    transaction_id = database.create_transaction_id()
    table.snapshot().to_lance().add_columns(pa.table({"v": [{"b": 2}]}))
    with pytest.raises(pennon.ConflictError, match="omits columns"):
        table.append([{"v": {"a": 3}}], transaction_id=transaction_id)


def test_snapshot_writes_conflict_only_on_their_own_rows(memories: pennon.Table) -> None:
    snapshot = memories.snapshot()
    winner = snapshot.upsert([{"id": 0, "count": 1}])
    stale_writes: list[Callable[[], object]] = [
        lambda: snapshot.upsert([build_row(0)]),
        lambda: snapshot.update([{"id": 0, "text": "stale"}]),
        lambda: snapshot.delete(keys=[0]),
        lambda: snapshot.delete(row_ids=[0]),
    ]
    for write in stale_writes:
        with pytest.raises(pennon.ConflictError) as caught:
            write()
        assert caught.value.winning_version == winner.version
    snapshot.update([{"id": 1, "text": "new"}])
    snapshot.delete(keys=[2])
    assert_rows(memories, [build_row(0, count=1), build_row(1, text="new")])
    assert snapshot.get([0, 1, 2]).to_pylist() == list(map(build_row, range(3)))


def test_asyncio_snapshot_writes_lose_no_increment(
    cluster: Cluster, memories: pennon.Table
) -> None:
    async def increment_count(table: pennon.AsyncTable) -> None:
        while True:
            snapshot = await table.snapshot()
            count = (await snapshot.get([0]))["count"][0].as_py()
            with suppress(pennon.ConflictError):
                await snapshot.upsert([{"id": 0, "count": count + 1}])
                return

    async def run_writes() -> None:
        database = await pennon.connect_async(cluster.url, api_key=cluster.api_key)
        table = await database.open_table(memories.name)
        snapshot = await table.snapshot()
        await asyncio.gather(*(increment_count(table) for _ in range(8)))
        await table.update([{"id": 1, "count": 1}])
        with pytest.raises(pennon.ConflictError):
            await snapshot.update([{"id": 1, "count": 2}])
        await snapshot.delete(keys=[2])

    asyncio.run(run_writes())
    assert_rows(memories, [build_row(0, count=8), build_row(1, count=1)])


def test_misplaced_parameter_is_refused(cluster: Cluster, memories: pennon.Table) -> None:
    table: Any = memories
    for base_version in [True, "1", memories.snapshot()]:
        with pytest.raises(pennon.InvalidInputError, match="base_version must be an integer"):
            table.upsert([build_row(0)], base_version)
    with pytest.raises(TypeError, match="base_version"):
        table.snapshot().upsert([build_row(0)], base_version=1)
    with pytest.raises(pennon.InvalidInputError, match="http://host:port"):
        pennon.connect(f"{cluster.url}/v1/cluster?consistency=session", api_key=cluster.api_key)
    assert memories.snapshot().version == 1
