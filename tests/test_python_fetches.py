"""Fetches of the `pennon` package, whichever thread or event loop runs its runtime."""

import asyncio
import gc
import os
import signal
import threading
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pyarrow as pa
import pytest
from cluster import Cluster

import pennon

ROW_COUNT = 200


def create_table(cluster: Cluster, name: str, **options: float) -> pennon.Table:
    """Row 0 has 2 MiB, which the client decodes on another thread."""
    rows = [{"id": key, "text": str(key) * (9 if key else 2 << 20)} for key in range(ROW_COUNT)]
    return pennon.connect(cluster.url, cluster.api_key, **options).create_table(name, rows, "id")


async def open_async_table(cluster: Cluster, name: str, **options: float) -> pennon.AsyncTable:
    database = await pennon.connect_async(cluster.url, cluster.api_key, **options)
    return await database.open_table(name)


def check_rows(rows: pa.Table, keys: list[int]) -> None:
    assert rows["id"].to_pylist() == keys
    assert all(map(str.startswith, rows["text"].to_pylist(), map(str, keys)))


@contextmanager
def pause_nodes(nodes: list[dict]) -> Iterator[None]:
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def test_threads_get_their_own_rows_beside_writes(cluster: Cluster, unique_name: str) -> None:
    table = create_table(cluster, unique_name)

    def fetch_rows(key: int) -> None:
        if key % 50 == 1:
            table.append([{"id": ROW_COUNT + key}])
        for other_key in range(1, 10):
            check_rows(table.get([key, other_key]), [key, other_key])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(fetch_rows, range(ROW_COUNT)))


def test_event_loops_share_a_connection_and_are_freed(cluster: Cluster, unique_name: str) -> None:
    create_table(cluster, unique_name)
    table, loops = asyncio.run(open_async_table(cluster, unique_name)), weakref.WeakSet()

    async def fetch_rows(key: int) -> None:
        if key % 50 == 1:
            await table.upsert([{"id": ROW_COUNT + key}])
        for other_key in range(1, 4):
            check_rows(await table.get([key, other_key]), [key, other_key])

    async def run_tasks() -> None:
        loops.add(asyncio.get_running_loop())
        await asyncio.gather(*map(fetch_rows, range(ROW_COUNT)))
        # The loop closes with an unanswered fetch.
        task = asyncio.create_task(table.get([1]))
        await asyncio.sleep(0)
        task.cancel()

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda _: asyncio.run(run_tasks()), range(6)))
    gc.collect()
    assert not loops


def test_asyncio_fetch_fails_over_and_times_out(private_cluster: Cluster) -> None:
    create_table(private_cluster, "t")
    nodes = private_cluster.get_nodes("cache")

    async def fetch_rows() -> None:
        snapshot = await (await open_async_table(private_cluster, "t")).snapshot()
        for node in nodes:
            with pause_nodes([node]):
                for key in range(1, 9):
                    check_rows(await snapshot.get([key]), [key])
        table = await open_async_table(private_cluster, "t", read_timeout_s=3)
        with pause_nodes(nodes), pytest.raises(pennon.UnavailableError, match="no answer"):
            await table.get([1])

    asyncio.run(fetch_rows())


@pytest.mark.parametrize("thread_count", [0, 2])
def test_signal_interrupts_a_waiting_fetch(private_cluster: Cluster, thread_count: int) -> None:
    table = create_table(private_cluster, "t", read_timeout_s=600)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with ThreadPoolExecutor() as executor:
        with pause_nodes(private_cluster.get_nodes("cache")):
            futures = [executor.submit(table.get, [1]) for _ in range(thread_count)]
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGUSR1]).start()
            with pytest.raises(KeyboardInterrupt):
                table.get([1])
        signal.signal(signal.SIGUSR1, previous_handler)
        for future in futures:
            check_rows(future.result(), [1])
    check_rows(table.get([2]), [2])


@pytest.mark.parametrize(
    ("key_type", "keys", "invalid_keys"),
    [
        (pa.int8(), [-128, 127], [128, True, "1", 1.0, None]),
        (pa.uint64(), [0, 2**64 - 1], [-1, 2**64]),
        (pa.large_string(), ["", "é\0"], [1, "\ud800", "x" * 100_000]),
        (pa.binary(2), [b"\xff\0", b"ab"], [b"abc", 1]),
    ],
)
def test_list_of_keys_means_the_same_as_an_array(
    cluster: Cluster, unique_name: str, key_type: pa.DataType, keys: list, invalid_keys: list
) -> None:
    rows = pa.table({"id": pa.array(keys, key_type)})
    table = pennon.connect(cluster.url, cluster.api_key).create_table(unique_name, rows, "id")
    for reader in [table, table.snapshot()]:
        for index, key in enumerate(keys):
            assert reader.get([key]).equals(reader.get(rows["id"][index : index + 1]))
            assert reader.get([key])["id"].to_pylist() == [key]
        for key in invalid_keys:
            with pytest.raises(pennon.InvalidInputError):
                reader.get([keys[0], key])


def test_each_projection_has_its_own_schema(cluster: Cluster, unique_name: str) -> None:
    snapshot = create_table(cluster, unique_name).snapshot()
    for columns in [["id", "text"], ["text", "id"], ["id"], ["text"], []] * 2:
        assert snapshot.get([1], columns).schema.equals(snapshot.get([1]).select(columns).schema)
        rows = snapshot.get([1, 2], columns, with_row_id=True)
        assert (rows.column_names, rows.num_rows) == ([*columns, "_rowid"], 2)


@pytest.mark.parametrize(
    "extra_values",
    [
        pa.array([[1.5, 2], None, [3, 4]], pa.list_(pa.float32(), 2)),
        # These are not flat, so the whole reply is decoded into arrow-rs arrays.
        pa.array([[1.5, None], None, [3, 4]], pa.list_(pa.float32(), 2)),
        pa.array([[True, False], None, [False, True]], pa.list_(pa.bool_(), 2)),
        pa.array([[1], None, []]),
    ],
)
def test_flat_columns_keep_their_values(
    cluster: Cluster, unique_name: str, extra_values: pa.Array
) -> None:
    samples = [
        (pa.bool_(), True, False),
        (pa.int8(), -1, 2),
        (pa.timestamp("us", "UTC"), 1, 2**50),
        (pa.decimal128(20, 2), 1, -(10**17)),
        (pa.string(), "é", ""),
        (pa.large_string(), "", "text"),
        (pa.binary(), b"\xff", b""),
        (pa.large_binary(), b"\0", b"\xfe\xff"),
        (pa.binary(3), b"abc", b"\0\0\xff"),
    ]
    arrays = [pa.array([first, None, last], data_type) for data_type, first, last in samples]
    rows = pa.table({f"c{index}": it for index, it in enumerate([*arrays, extra_values])})
    rows = pa.concat_tables([rows] * 7).combine_chunks()
    snapshot = (
        pennon.connect(cluster.url, cluster.api_key).create_table(unique_name, rows).snapshot()
    )
    for row_ids in [[], [0], [1], [2, 0], list(range(8)), list(range(20, -1, -1))]:
        for columns in [None, ["c9", "c4", "c0"]]:
            actual = snapshot.take(row_ids, columns, with_row_id=True)
            actual.validate(full=True)
            expected = rows.take(pa.array(row_ids, pa.int64())).select(columns or rows.column_names)
            assert actual["_rowid"].to_pylist() == row_ids
            assert actual.drop_columns("_rowid").to_pylist() == expected.to_pylist()
