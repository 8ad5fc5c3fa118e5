"""The outcome of a write does not depend on how much history its node holds."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lance
import pyarrow as pa
import pytest
from cluster import ApiError, Cluster, RemoteTable, encode_ipc, start_cluster, wait_until
from test_lance_commits import commit_transaction

import pennon

CLUSTER_ARGUMENTS = ["--catalog-nodes", "1", "--cache-nodes", "1", "--cache-set", "history_s=0"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), *CLUSTER_ARGUMENTS) as running_cluster:
        yield running_cluster


@pytest.fixture
def database(cluster: Cluster) -> pennon.Database:
    return pennon.connect(cluster.url, api_key=cluster.api_key)


@pytest.fixture
def counters(database: pennon.Database, unique_name: str) -> pennon.Table:
    rows = pa.table({"id": range(3), "count": [0] * 3})
    schema = rows.schema.set(1, pa.field("count", pa.int64(), nullable=False))
    return database.create_table(unique_name, rows, "id", schema=schema, retention_s=0)


def is_expired(read: Callable[[], object]) -> bool:
    try:
        read()
    except pennon.NotFoundError:
        return True
    return False


def wait_for_truncation(table: pennon.Table) -> None:
    """Returns once the node has truncated every version so far. `table` must retain none."""
    snapshot = table.snapshot()
    table.delete(keys=[-1])

    wait_until(
        lambda: is_expired(lambda: snapshot.get([0])), f"version {snapshot.version} is truncated"
    )


def test_last_written_version_outlasts_its_retention_until_the_next_write(
    counters: pennon.Table,
) -> None:
    with counters.pause_compaction():
        for key in range(3, 43):
            counters.append([{"id": key, "count": key}])
        snapshot = counters.snapshot()

    wait_until(lambda: is_expired(snapshot.describe), "a compaction has replaced the version")
    assert snapshot.get([0, 42]).to_pylist() == [{"id": 0, "count": 0}, {"id": 42, "count": 42}]
    counters.delete(keys=[42])
    wait_until(lambda: is_expired(lambda: snapshot.get([0])), "a write has replaced the version")


def test_delete_by_row_id_conflicts_only_on_its_own_rows(counters: pennon.Table) -> None:
    snapshot = counters.snapshot()
    winner = counters.delete(keys=[1])
    wait_for_truncation(counters)
    with pytest.raises(pennon.ConflictError) as caught:
        snapshot.delete(row_ids=[0, 1])
    assert caught.value.winning_version == winner.version
    snapshot.delete(row_ids=[0])
    snapshot.delete(row_ids=[2, 99])
    assert counters.describe().row_count == 0


def test_key_that_changed_after_the_base_version_is_a_conflict(
    counters: pennon.Table, table: RemoteTable
) -> None:
    snapshot = counters.snapshot()
    counters.append([{"id": 7, "count": 1}])
    deletion = counters.delete(keys=[1])
    wait_for_truncation(counters)
    for key, message in [(7, "wrote key 7 after base version"), (0, "DuplicateKey")]:
        with pytest.raises(ApiError, match=message):
            table.post(
                "insert", pa.table({"id": [key], "count": [2]}), base_version=snapshot.version
            )
    with pytest.raises(pennon.ConflictError) as caught:
        snapshot.upsert([{"id": 1}])
    assert caught.value.winning_version == deletion.version


def test_lance_transaction_conflicts_with_the_insertion_of_its_key(
    counters: pennon.Table, table: RemoteTable
) -> None:
    dataset = table.open_lance()
    table.post("tags/create", {"tag": "read", "version": dataset.version})
    rows = pa.Table.from_pylist([{"id": 0, "count": 1}, {"id": 7, "count": 1}], dataset.schema)
    merge = dataset.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
    transaction, _ = merge.execute_uncommitted(rows)
    counters.append([{"id": 7, "count": 2}])
    wait_for_truncation(counters)
    with pytest.raises(ApiError, match="wrote key 7 after base version"):
        commit_transaction(table, transaction)


def test_backfill_rejects_an_earlier_write_that_omits_columns(
    database: pennon.Database, counters: pennon.Table
) -> None:
    append_id, upsert_id, complete_id = (database.create_transaction_id() for _ in range(3))
    dataset = counters.snapshot().to_lance()
    dataset.add_columns({"twice": "nullif(count * 2, -1)"})
    wait_for_truncation(counters)
    for write, transaction_id in [(counters.append, append_id), (counters.upsert, upsert_id)]:
        with pytest.raises(pennon.ConflictError, match="omits columns") as caught:
            write([{"id": 7, "count": 5}], transaction_id=transaction_id)
        assert caught.value.winning_version == dataset.version
    expected = [{"id": 7, "count": 5, "twice": 10}]
    counters.append(expected, transaction_id=complete_id)
    assert counters.get([7]).to_pylist() == expected


def restore_dropped_column(table: RemoteTable) -> None:
    dataset = table.open_lance()
    version = dataset.version
    dataset.drop_columns(["original"])
    table.open_lance(version).restore()


@pytest.mark.parametrize(
    ("change_schema", "is_rejected"),
    [
        (lambda table: table.open_lance().drop_columns(["original"]), False),
        (lambda table: table.open_lance().drop_columns(["twice"]), False),
        (lambda table: table.open_lance().alter_columns({"path": "twice", "name": "new"}), False),
        (lambda table: table.open_lance().add_columns(pa.field("new", pa.int64())), False),
        (lambda table: table.open_lance().add_columns({"new": "count * 3"}), True),
        (restore_dropped_column, True),
    ],
    ids=["drop", "drop_backfilled", "rename", "add_null", "backfill", "restore"],
)
def test_schema_change_rejects_a_write_only_if_it_brings_values(
    database: pennon.Database,
    table: RemoteTable,
    change_schema: Callable[[RemoteTable], lance.LanceDataset],
    is_rejected: bool,
) -> None:
    counters = database.create_table(table.name, [{"id": 0, "count": 1, "original": 2}], "id")
    table.open_lance().add_columns({"twice": "count * 2"})
    # The id must not be stamped with the millisecond of that backfill.
    counters.delete(keys=[-1])
    transaction_id, rows = table.api.post("/v1/transaction-id"), pa.table({"id": [0], "count": [5]})
    change_schema(table)
    if is_rejected:
        with pytest.raises(ApiError, match="omits columns"):
            table.upsert(rows, transaction_id=transaction_id["transaction_id"])
    else:
        table.upsert(rows, transaction_id=transaction_id["transaction_id"])
    assert counters.get([0])["count"].to_pylist() == [1 if is_rejected else 5]


def test_backfill_rejects_an_append_whose_rows_are_already_staged(table: RemoteTable) -> None:
    table.create(pa.table({"id": [0], "text": [""]}), primary_key="id")
    rows = pa.table({"id": range(1, 8001), "text": ["x" * 10_000] * 8000})
    body = encode_ipc(pa.Table.from_batches(rows.to_batches(max_chunksize=100)))

    def send_rows() -> Iterator[bytes]:
        # No socket buffers this much, so the node has chosen the schema when the column is added.
        yield body[:-1000]
        table.open_lance().add_columns({"twice": "id * 2"})
        yield body[-1000:]

    with pytest.raises(ApiError, match="omits columns"):
        table.post("insert", send_rows())
    assert table.open_lance().count_rows() == 1


def test_update_outlasts_the_version_that_it_started_at(tmp_path: Path) -> None:
    # The update writes several rounds of files, and so spans a truncation of the history.
    arguments = ["--memory-bytes", "256MiB", "--store-set", "behavior.latency_ms=[700,700]"]
    with start_cluster(tmp_path, *CLUSTER_ARGUMENTS, *arguments) as cluster:
        keys, is_done = range(1500), threading.Event()
        texts = [f"{key:05}" * 10_000 for key in keys]
        rows = pa.table({"id": keys, "count": [0] * len(keys), "text": texts})
        database = pennon.connect(cluster.url, api_key=cluster.api_key)
        table = database.create_table("t", rows, "id", retention_s=0)

        def delete_other_key() -> None:
            while not is_done.is_set():
                table.delete(keys=[-1])

        with ThreadPoolExecutor(1) as executor:
            deletes = executor.submit(delete_other_key)
            try:
                table.update(pa.table({"id": keys, "count": keys}))
            finally:
                is_done.set()
            deletes.result()
        expected = [{"id": key, "count": key, "text": texts[key]} for key in keys[::100]]
        assert table.get(list(keys[::100])).to_pylist() == expected


def test_update_is_not_refused_for_the_memory_of_its_spool(tmp_path: Path) -> None:
    row_count = 300_000
    rows = pa.table({"id": [f"k{key}" for key in range(row_count)], "alpha": range(row_count)})
    arguments = ["--cache-nodes=1", "--catalog-nodes=1", "--memory-bytes=128MiB"]
    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        table = database.create_table("t", rows.append_column("beta", rows["alpha"]), "id")
        assert len(table.update(rows).row_ids) == row_count
        assert table.get(["k299999"])["beta"].to_pylist() == [299_999]


def rename_column(dataset: lance.LanceDataset, name: str, new_name: str) -> None:
    dataset.alter_columns({"path": name, "name": new_name})


def replace_written_column(dataset: lance.LanceDataset) -> None:
    dataset.drop_columns(["count"])
    rename_column(dataset, "original", "count")


def write_key_before_rename(dataset: lance.LanceDataset) -> None:
    dataset.update({"original": "7"}, "id = 0")
    rename_column(dataset, "twice", "new")


def write_other_key_between_changes(dataset: lance.LanceDataset) -> None:
    rename_column(dataset, "twice", "new")
    dataset.delete("id = 1")
    dataset.drop_columns(["original"])


@pytest.mark.parametrize(
    "change_table",
    [
        lambda dataset: dataset.drop_columns(["original"]),
        lambda dataset: dataset.drop_columns(["twice"]),
        lambda dataset: rename_column(dataset, "twice", "new"),
        lambda dataset: dataset.add_columns(pa.field("new", pa.int64())),
        lambda dataset: dataset.add_columns({"new": "count * 3"}),
        lambda dataset: dataset.checkout_version(1).restore(),
        replace_written_column,
        write_key_before_rename,
        write_other_key_between_changes,
    ],
    ids=[
        "drop",
        "drop_file",
        "rename",
        "add_null",
        "backfill",
        "restore",
        "replace",
        "same_key",
        "other_key",
    ],
)
def test_snapshot_update_conflicts_with_every_schema_change(
    database: pennon.Database,
    table: RemoteTable,
    change_table: Callable[[lance.LanceDataset], None],
) -> None:
    rows = pa.table({"id": [0, 1], "count": [1, 1], "original": [2, 2]})
    counters = database.create_table(table.name, rows, "id")
    counters.upsert(rows.slice(0, 1))
    table.open_lance().add_columns({"twice": "count * 2"})
    snapshot = counters.snapshot()
    change_table(table.open_lance())
    [expected] = counters.get([0]).to_pylist()
    with pytest.raises(pennon.ConflictError):
        snapshot.update([{"id": 0, "count": 5}])
    assert counters.get([0]).to_pylist() == [expected]
