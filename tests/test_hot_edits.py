"""Increments, and small edits that build on each other's staged rows."""

import asyncio
import random
import signal
import time
from collections import Counter
from contextlib import ExitStack
from decimal import Decimal

import pyarrow as pa
import pytest
from cluster import RemoteTable
from node_process import read_metric, start_node, stop_node

import pennon

SCHEMA = pa.schema(
    {
        "id": pa.int64(),
        "count": pa.uint8(),
        "total": pa.int64(),
        "score": pa.float32(),
        "price": pa.decimal128(4, 2),
        "text": pa.string(),
    }
)
ROW = {"id": 1, "count": 5, "total": None, "score": 0.5, "price": Decimal("1.25"), "text": "a"}


@pytest.fixture
def counters(cluster, unique_name):
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    return database.create_table(unique_name, [ROW, ROW | {"id": 2}], "id", schema=SCHEMA)


def test_increment_adds_to_each_given_column(counters):
    amounts = [
        {"id": 7, "count": 1},
        {"id": 2, "count": -5, "total": 3, "score": 0.25, "price": Decimal("0.80")},
        {"id": 1, "count": None, "score": 1},
    ]
    assert counters.increment(amounts).row_ids == [1, 0]
    assert counters.snapshot().to_lance().to_table().sort_by("id").to_pylist() == [
        ROW | {"score": 1.5},
        ROW | {"id": 2, "count": 0, "total": 3, "score": 0.75, "price": Decimal("2.05")},
    ]


@pytest.mark.parametrize(
    ("amounts", "message"),
    [
        ({"count": 251}, '"count" of the row with key 1 .* by 251'),
        ({"count": -6}, '"count" of the row with key 1'),
        ({"count": 0.5}, "cannot hold exactly"),
        ({"score": 1e39}, '"score" of the row with key 1'),
        ({"score": float("nan")}, '"score" of the row with key 1'),
        ({"price": 99}, '"price" of the row with key 1'),
        ({"text": "b"}, "only a number can be incremented"),
        ({"missing": 1}, "not in the table's schema"),
    ],
)
def test_invalid_increment_changes_nothing(counters, amounts, message):
    with pytest.raises(pennon.InvalidInputError, match=message):
        counters.increment([{"id": 1, **amounts}, {"id": 2, "total": 1}])
    assert counters.snapshot().version == 1


def test_large_increment_over_rest_lands_once(cluster, table):
    keys = list(range(5000))
    table.create(pa.table({"id": keys, "count": keys}), primary_key="id")
    amounts = pa.table({"id": [*keys, -1], "count": [2] * 5001})
    transaction_id = cluster.api.post("/v1/transaction-id")["transaction_id"]
    for api in cluster.get_node_apis():
        reply = RemoteTable(api, table.name).post(
            "increment", amounts, transaction_id=transaction_id
        )
        assert (reply["version"], reply["num_updated_rows"]) == (2, 5000)
    assert table.take(keys=keys)["count"].to_pylist() == [key + 2 for key in keys]


async def create_counters(cluster, name, key_count):
    urls = [node["url"] for node in cluster.get_nodes("cache")]
    database = await pennon.connect_async(urls, api_key=cluster.api_key)
    rows = [{"id": key, "count": 0, "writer": -1} for key in range(key_count)]
    return database, await database.create_table(name, rows, "id")


async def assert_history(table, increments):
    """Each version adds exactly the increment that was acknowledged with its number."""
    expected, versions = Counter(), sorted(increments)
    checked_versions = {*random.sample(versions, min(100, len(versions))), versions[-1]}
    for version in versions:
        expected.update(increments[version])
        if version in checked_versions:
            rows = await (await table.snapshot(version)).get(list(expected))
            assert {row["id"]: row["count"] for row in rows.to_pylist()} == expected
    scanned = (await (await table.snapshot()).to_lance()).to_table().to_pylist()
    assert sorted((row["id"], row["count"]) for row in scanned) == sorted(expected.items())


def test_edits_of_hot_keys_overlap_and_build_only_on_what_lands(cluster, unique_name):
    """Repeats, refusals, absent keys and writes with a base version lie among the predecessors."""

    async def run_writers():
        database, table = await create_counters(cluster, unique_name, 4)
        increments, insertions = {}, []

        async def run_writer(writer):
            for _ in range(20):
                keys, choice = random.sample(range(4), 2), random.random()
                rows = [{"id": key, "count": 1} for key in [*keys, 99]]
                if choice < 0.1:
                    await table.update([{"id": key, "writer": writer} for key in [99, *keys]])
                elif choice < 0.11:
                    with pytest.raises(pennon.InvalidInputError):
                        await table.increment([{"id": keys[0], "count": 2**63 - 1}] * 2)
                elif choice < 0.12:
                    with pytest.raises(pennon.ConflictError):
                        await table.update([{"id": keys[0], "count": -1}], base_version=1)
                else:
                    transaction_id = database.create_transaction_id()
                    result = await table.increment(rows, transaction_id=transaction_id)
                    assert increments.setdefault(result.version, keys) is keys
                    if choice < 0.13:
                        assert await table.increment(rows, transaction_id=transaction_id) == result
            insertions.append(await table.upsert([{"id": 0, "writer": writer}]))

        first_result = await table.increment([{"id": key, "count": 1} for key in range(4)])
        increments[first_result.version] = range(4)
        await asyncio.gather(*map(run_writer, range(50)))
        assert {tuple(result.row_ids) for result in insertions} == {(0,)}
        await assert_history(table, increments)

    asyncio.run(run_writers())


def test_whole_row_upserts_keep_their_order_among_queued_edits(cluster, unique_name):
    async def run_writers():
        _, table = await create_counters(cluster, unique_name, 1)
        writes = {}

        async def run_writer(writer):
            for index in range(10):
                if (writer + index) % 7 == 0:
                    result = await table.upsert([{"id": 1, "count": 0, "writer": writer}])
                    writes[result.version] = "reset"
                elif (writer, index) == (3, 5):
                    writes[(await table.delete([1])).version] = "delete"
                else:
                    writes[(await table.increment([{"id": 1, "count": 1}])).version] = "increment"

        await asyncio.gather(*map(run_writer, range(30)))
        expected = []
        for version, write in sorted(writes.items()):
            outcomes = {"reset": [0], "delete": [], "increment": [count + 1 for count in expected]}
            expected = outcomes[write]
            assert (await (await table.snapshot(version)).get([1]))["count"].to_pylist() == expected

    asyncio.run(run_writers())


def test_200_incrementers_count_once_while_nodes_and_leaders_are_killed(private_cluster):
    cluster = private_cluster

    def find_busiest_cache_node():
        nodes = cluster.get_nodes("cache")
        sizes = [read_metric(node, "pennon_written_file_bytes_total") for node in nodes]
        time.sleep(0.5)
        growth = [read_metric(node, "pennon_written_file_bytes_total") for node in nodes]
        return max(zip(nodes, growth, sizes, strict=True), key=lambda it: it[1] - it[2])[0]

    async def run_writers(restarts):
        database, table = await create_counters(cluster, "counter", 1)
        increments, is_stopped = {}, False

        async def run_writer():
            while not is_stopped:
                transaction_id, keys = database.create_transaction_id(), [0]
                while True:
                    try:
                        rows = [{"id": 0, "count": 1}]
                        result = await table.increment(rows, transaction_id=transaction_id)
                        break
                    except pennon.OutcomeUnknownError:
                        continue
                assert increments.setdefault(result.version, keys) is keys

        async def wait_for_commits():
            expected_count = len(increments) + 1000
            async with asyncio.timeout(90):
                while len(increments) < expected_count:
                    await asyncio.wait(writers, timeout=0.05)
                    for writer in filter(asyncio.Task.done, writers):
                        writer.result()

        writers = [asyncio.create_task(run_writer()) for _ in range(200)]
        for find_node in [find_busiest_cache_node, cluster.get_leader] * 2:
            await wait_for_commits()
            node = await asyncio.to_thread(find_node)
            await asyncio.to_thread(stop_node, node, signal.SIGKILL)
            await wait_for_commits()
            node |= await asyncio.to_thread(restarts.enter_context, start_node(node))
        await wait_for_commits()
        is_stopped = True
        await asyncio.gather(*writers)
        await assert_history(table, increments)

    with ExitStack() as restarts:
        asyncio.run(run_writers(restarts))
