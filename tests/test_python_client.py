"""The `pennon` package against a real cluster."""

import asyncio
import datetime
import inspect
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import lance
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from cluster import REPOSITORY_ROOT, Cluster, run_indexer, start_cluster

import pennon

SCHEMA = pa.schema({"id": pa.int64(), "text": pa.string(), "vector": pa.list_(pa.float32(), 2)})


def build_rows(*ids: int, text: str = "first") -> list[dict[str, Any]]:
    return [{"id": key, "text": f"{text} {key}", "vector": [key, 0.5]} for key in ids]


def build_arrow_rows(*ids: int, text: str = "first") -> pa.Table:
    return pa.Table.from_pylist(build_rows(*ids, text=text), SCHEMA)


@pytest.fixture
def database(cluster: Cluster) -> pennon.Database:
    return pennon.connect(cluster.url, api_key=cluster.api_key)


@pytest.fixture
def memories(database: pennon.Database, unique_name: str) -> pennon.Table:
    return database.create_table(unique_name, build_arrow_rows(0, 1, 2), primary_key="id")


@pytest.mark.parametrize("name", ["Database", "Table", "Snapshot"])
def test_both_apis_have_the_same_methods(name: str) -> None:
    def describe_methods(api_class: type) -> dict[str, object]:
        methods = inspect.getmembers(api_class, inspect.isfunction)
        return {key: (inspect.signature(it), it.__doc__) for key, it in methods if key[0] != "_"}

    assert describe_methods(getattr(pennon, name)) == describe_methods(
        getattr(pennon, f"Async{name}")
    )


def test_snapshot_keeps_its_rows_while_the_table_changes(memories: pennon.Table) -> None:
    appended = memories.append(build_rows(7, 8))
    snapshot = memories.snapshot()
    memories.upsert(build_rows(7, text="second"), base_version=appended.version)
    memories.delete(keys=[8])
    memories.delete(row_ids=[0])

    assert snapshot.take(appended.row_ids[::-1]).to_pylist() == build_rows(8, 7)
    assert memories.snapshot(version=appended.version).get([8, 99, 0]).to_pylist() == build_rows(
        8, 0
    )
    assert memories.get([0, 7, 8]).to_pylist() == build_rows(7, text="second")
    rows = memories.take(appended.row_ids, columns=["text"], with_row_id=True)
    assert rows.to_pylist() == [{"text": "second 7", "_rowid": appended.row_ids[0]}]
    assert memories.describe().row_count == 3
    operations = [version.operation for version in memories.list_versions()]
    assert [name for name in operations if name != "compaction"][2:] == [
        "upsert",
        "append",
        "create",
    ]


def test_search_hits_are_taken_at_the_searched_version(memories: pennon.Table) -> None:
    snapshot = memories.snapshot()
    memories.delete(keys=[2])
    dataset = snapshot.to_lance()
    hits = dataset.to_table(
        columns=[], with_row_id=True, nearest={"column": "vector", "q": [2, 0.5], "k": 2}
    )
    assert dataset.version == snapshot.version
    for row_ids in [hits["_rowid"], hits["_rowid"].to_numpy(), pl.Series(hits["_rowid"])]:
        assert snapshot.take(row_ids, columns=["id"])["id"].to_pylist() == [2, 1]
    report = snapshot.prefetch(columns=["vector"])
    assert report.is_complete
    assert report.cached_bytes == report.total_bytes > 0


@pytest.mark.parametrize(
    "convert",
    [
        pytest.param(lambda rows: rows, id="table"),
        pytest.param(lambda rows: rows.to_batches()[0], id="batch"),
        pytest.param(lambda rows: rows.to_reader(), id="reader"),
        pytest.param(lambda rows: rows.to_pandas().set_axis([5, 9]), id="pandas"),
        pytest.param(pl.from_arrow, id="polars"),
        pytest.param(lambda rows: rows.to_pylist(), id="dicts"),
    ],
)
def test_each_input_form_creates_and_appends(
    database: pennon.Database, unique_name: str, convert: Any
) -> None:
    table = database.create_table(unique_name, convert(build_arrow_rows(1, 2)), primary_key="id")
    database.open_table(unique_name).append(convert(build_arrow_rows(3, 4)))
    rows = table.get([1, 2, 3, 4])
    assert rows.to_pylist() == build_rows(1, 2, 3, 4)
    assert rows.schema.field("vector").type == SCHEMA.field("vector").type


def test_missing_values_are_null(database: pennon.Database, unique_name: str) -> None:
    table = database.create_table(unique_name, SCHEMA, primary_key="id")
    table.append([{"id": 1}, {"id": 2, "text": "b"}])
    table.append(pd.DataFrame({"id": [3], "text": [None], "vector": [None]}))
    assert table.get([1, 2, 3]).to_pydict() == {
        "id": [1, 2, 3],
        "text": [None, "b", None],
        "vector": [None] * 3,
    }


@pytest.mark.parametrize(
    ("key_type", "key"),
    [
        (pa.string(), "é"),
        (pa.binary(), b"\0"),
        (pa.uint64(), 2**64 - 1),
        (pa.timestamp("ms"), datetime.datetime(2020, 1, 2, 3, 4, 5)),
    ],
)
def test_keys_take_the_type_of_the_key_column(
    database: pennon.Database, unique_name: str, key_type: pa.DataType, key: object
) -> None:
    table = database.create_table(
        unique_name, [{"key": key}], "key", schema=pa.schema({"key": key_type})
    )
    assert table.snapshot().get([key]).to_pylist() == [{"key": key}]
    table.delete(keys=[key])
    assert table.get([key]).num_rows == 0


def test_conflict_names_the_winner_and_survives_pickling(memories: pennon.Table) -> None:
    winner = memories.upsert(build_rows(1, text="winner"), base_version=1)
    with pytest.raises(pennon.ConflictError) as caught:
        memories.upsert(build_rows(1, text="loser"), base_version=1)
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.winning_version, error.key, error.retryable) == (winner.version, "1", True)
    assert memories.get([1]).to_pylist() == build_rows(1, text="winner")


def test_repeated_transaction_id_commits_once(
    database: pennon.Database, memories: pennon.Table
) -> None:
    transaction_id = database.create_transaction_id()
    results = [memories.append(build_rows(5), transaction_id=transaction_id) for _ in range(2)]
    assert results[0] == results[1]
    assert memories.describe().row_count == 4


@pytest.mark.parametrize(
    ("call", "error_type", "message"),
    [
        (lambda table: table.append(build_rows(1)), pennon.DuplicateKeyError, "1"),
        (lambda table: table.append([{"id": 9, "extra": 1}]), pennon.InvalidInputError, "extra"),
        (
            lambda table: table.append([{"id": 9, "vector": [1]}]),
            pennon.InvalidInputError,
            "vector",
        ),
        (lambda table: table.append([{"id": 9.5}]), pennon.InvalidInputError, "id"),
        (lambda table: table.append([{"text": "a"}]), pennon.InvalidInputError, "null"),
        (lambda table: table.append("rows"), pennon.InvalidInputError, "not str"),
        (lambda table: table.take([-1]), pennon.InvalidInputError, "row id -1"),
        (lambda table: table.take(range(70_000)), pennon.InvalidInputError, "65536"),
        (lambda table: table.take([0], columns=["nope"]), pennon.NotFoundError, "nope"),
        (lambda table: table.get(["one"]), pennon.InvalidInputError, "Int64"),
        (lambda table: table.delete(keys=[1.5]), pennon.InvalidInputError, "Int64"),
        (lambda table: table.delete(keys="12"), pennon.InvalidInputError, "not str"),
        (lambda table: table.delete(), pennon.InvalidInputError, "exactly one"),
        (lambda table: table.snapshot(version=99), pennon.NotFoundError, "99"),
    ],
)
def test_bad_input_names_its_cause_and_changes_nothing(
    memories: pennon.Table, call: Any, error_type: type[Exception], message: str
) -> None:
    with pytest.raises(error_type, match=message):
        call(memories)
    assert memories.snapshot().version == 1


def test_connect_needs_one_working_url_and_a_valid_key(cluster: Cluster) -> None:
    store_url = cluster.ready["store"]["endpoint"]
    pennon.connect([store_url, cluster.url], api_key=cluster.api_key).list_tables()
    with pytest.raises(pennon.AuthenticationError):
        pennon.connect(cluster.url, api_key="wrong")
    with pytest.raises(pennon.InvalidInputError, match="http://host:port"):
        pennon.connect("localhost", api_key=cluster.api_key)


def test_handle_does_not_follow_its_name_to_a_new_table(
    database: pennon.Database, memories: pennon.Table
) -> None:
    snapshot = memories.snapshot()
    database.drop_table(memories.name)
    database.create_table(memories.name, build_arrow_rows(5), primary_key="id")
    for call in [lambda: memories.append(build_rows(6)), memories.snapshot, snapshot.to_lance]:
        with pytest.raises(pennon.NotFoundError):
            call()


def test_lance_transactions_are_rebased_over_native_commits(memories: pennon.Table) -> None:
    dataset = memories.snapshot().to_lance()
    append = lance.fragment.write_fragments(build_arrow_rows(10), dataset, return_transaction=True)
    merge = dataset.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
    update, _ = merge.execute_uncommitted(build_arrow_rows(1, 11, text="merged"))
    merge = dataset.merge_insert("id").when_matched_update_all()
    conflicting_update, _ = merge.execute_uncommitted(build_arrow_rows(2, text="loser"))
    winner = memories.upsert(build_rows(2, 3, text="native"))

    assert winner.version < memories.commit(append) < memories.commit(update)
    with pytest.raises(pennon.ConflictError) as caught:
        memories.commit(conflicting_update)
    assert caught.value.winning_version == winner.version
    expected = (
        build_rows(0, 10) + build_rows(1, 11, text="merged") + build_rows(2, 3, text="native")
    )
    assert memories.get([0, 10, 1, 11, 2, 3]).to_pylist() == expected
    assert memories.snapshot().to_lance().count_rows() == len(expected)


def test_index_is_built_under_a_compaction_lease(memories: pennon.Table) -> None:
    with memories.pause_compaction(), memories.snapshot().retain_version():
        memories.snapshot().to_lance().create_scalar_index("id", "BTREE")
    assert len(memories.snapshot().to_lance().describe_indices()) == 1


def test_asyncio_calls_run_concurrently_and_survive_cancellation(
    cluster: Cluster, unique_name: str
) -> None:
    async def run_calls() -> None:
        database = await pennon.connect_async(
            cluster.url, api_key=cluster.api_key, consistency="session"
        )
        table = await database.create_table(unique_name, SCHEMA, primary_key="id")
        cancelled = asyncio.create_task(table.snapshot())
        await asyncio.sleep(0)
        cancelled.cancel()
        async with table.pause_compaction():
            results = await asyncio.gather(*(table.append(build_rows(key)) for key in range(50)))
        snapshot = await table.snapshot()
        assert snapshot.version >= max(result.version for result in results)
        tables = await asyncio.gather(*(snapshot.take(result.row_ids) for result in results))
        assert pa.concat_tables(tables).to_pylist() == build_rows(*range(50))
        assert (await snapshot.to_lance()).count_rows() == 50
        with pytest.raises(pennon.NotFoundError):
            await database.open_table("absent")

    asyncio.run(run_calls())


def test_waiting_call_releases_the_gil(private_cluster: Cluster) -> None:
    database = pennon.connect(private_cluster.url, api_key=private_cluster.api_key)
    table = database.create_table("memories", build_arrow_rows(1), primary_key="id")
    process_ids = [node["pid"] for node in private_cluster.get_nodes("cache")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    # The take can finish only if this timer's thread runs Python code meanwhile.
    timer = threading.Timer(0.05, lambda: [os.kill(pid, signal.SIGCONT) for pid in process_ids])
    timer.start()
    with ThreadPoolExecutor(4) as threads:
        assert [rows.to_pylist() for rows in threads.map(table.get, [[1]] * 4)] == [
            build_rows(1)
        ] * 4


@pytest.mark.filterwarnings("ignore:.*fork.*")
def test_forked_child_must_connect_again(cluster: Cluster, memories: pennon.Table) -> None:
    def run_child() -> None:
        with pytest.raises(RuntimeError, match="fork"):
            memories.snapshot()
        pennon.connect(cluster.url, api_key=cluster.api_key).open_table(memories.name).delete([0])

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert memories.get([0, 1]).to_pylist() == build_rows(1)


@pytest.mark.filterwarnings("ignore:.*fork.*")
def test_forked_children_create_distinct_transaction_ids(
    cluster: Cluster, database: pennon.Database
) -> None:
    context = multiprocessing.get_context("fork")
    transaction_ids = context.SimpleQueue()

    def run_child() -> None:
        child_database = pennon.connect(cluster.url, api_key=cluster.api_key)
        transaction_ids.put(child_database.create_transaction_id())

    database.create_transaction_id()  # Seeds any generator that the children would inherit.
    for _ in range(4):
        child = context.Process(target=run_child)
        child.start()
        child.join()
        assert child.exitcode == 0
    # The last 12 hexadecimal digits of an id are random.
    assert len({transaction_ids.get()[-12:] for _ in range(4)}) == 4


def test_tls_carries_native_and_pylance_requests(tmp_path: Path) -> None:
    script = """
import pennon
table = pennon.connect().create_table("memories", [{"id": 1}], primary_key="id")
print(table.get([1]).to_pylist(), table.snapshot().to_lance().to_table().to_pylist())
"""
    with start_cluster(tmp_path, "--tls") as cluster:
        with pytest.raises(pennon.UnavailableError, match="certificate"):
            pennon.connect(cluster.url, api_key=cluster.api_key)
        # pylance's S3 client reads the authorities from SSL_CERT_FILE.
        ca_file = cluster.ready["ca_file"]
        output = run_python(
            cluster, tmp_path, "-c", script, PENNON_CA_FILE=ca_file, SSL_CERT_FILE=ca_file
        )
    assert output == "[{'id': 1}] [{'id': 1}]\n"


def test_sentence_example_finds_relevant_sentences(
    private_cluster: Cluster, tmp_path: Path
) -> None:
    with run_indexer(private_cluster):
        output = run_python(
            private_cluster, tmp_path, str(REPOSITORY_ROOT / "examples/sentences.py")
        )
    _, pinned, edited = output.split("The top 10")
    assert "exception" in pinned
    assert (pinned.count("[revision"), edited.count("[revision")) == (0, 9)


def run_python(cluster: Cluster, directory: Path, *arguments: str, **variables: str) -> str:
    environment = (
        os.environ | variables | {"PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.api_key}
    )
    return subprocess.check_output(
        [sys.executable, *arguments], cwd=directory, env=environment, text=True
    )
