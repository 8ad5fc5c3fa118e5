"""After a purge, a byte search finds no deleted value, and every other row is intact."""

import asyncio
import mmap
import os
import shutil
import signal
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from bucket import PlainTable
from cluster import (
    BINARY,
    ApiError,
    RemoteTable,
    erase_catalog,
    run_command,
    run_indexer,
    start_cluster,
    wait_until,
)
from node_process import start_node, stop_node
from release_fixture import FAST_STORE

import pennon

SETTINGS = [
    *FAST_STORE,
    "--cache-set=disk_bytes=268435456",
    "--catalog-set=archive_interval_ms=500",
    "--cache-set=export_interval_s=1",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("purge")
    with start_cluster(directory, *SETTINGS) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory / "data", ignore_errors=True)


@pytest.fixture
def own_cluster(tmp_path):
    with start_cluster(tmp_path, *SETTINGS) as running_cluster:
        yield running_cluster
    shutil.rmtree(tmp_path / "data", ignore_errors=True)


@pytest.fixture
def secret():
    return f"s{uuid.uuid4().hex[:15]}"


def connect(cluster):
    return pennon.connect([node["url"] for node in cluster.get_nodes("cache")], cluster.api_key)


def make_rows(prefix, row_count):
    return [{"id": f"{prefix}-{index}", "text": f"{prefix} {index}"} for index in range(row_count)]


def read_rows(table):
    """A scan and a fetch must agree."""
    snapshot = table.snapshot()
    rows = snapshot.to_lance().to_table().sort_by("id")
    assert snapshot.get(keys=rows["id"]).select(rows.column_names).to_pylist() == rows.to_pylist()
    return rows.to_pylist()


def sort_rows(rows):
    return sorted(rows, key=lambda row: row["id"])


def find_copies(cluster, value):
    """The objects of the bucket, and the files of the nodes, that hold `value`."""
    pattern = value.encode() if isinstance(value, str) else value
    store, bucket, copies = cluster.connect_store(), cluster.ready["store"]["bucket"], []
    for page in store.get_paginator("list_objects_v2").paginate(Bucket=bucket):
        for key in (entry["Key"] for entry in page.get("Contents", [])):
            with suppress(store.exceptions.NoSuchKey):
                if pattern in store.get_object(Bucket=bucket, Key=key)["Body"].read():
                    copies.append(key)
    for node in cluster.get_nodes("catalog") + cluster.get_nodes("cache"):
        for path in [*Path(node["data_dir"]).rglob("*"), Path(node["log_file"])]:
            # The file may be empty, or have been removed.
            with suppress(OSError, ValueError), path.open("rb") as file:
                if search_file(file, pattern):
                    copies.append(str(path))
    return copies


def search_file(file, pattern):
    """Skips the holes, which are most of a cache file."""
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents, suppress(OSError):
        end = 0
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            if contents.find(pattern, start, end) >= 0:
                return True
    return False


def wait_for_copies(cluster, value, *parts):
    def has_copies():
        copies = find_copies(cluster, value)
        return all(any(part in copy for copy in copies) for part in parts)

    wait_until(has_copies, f"the value is in {parts}", 30)


def test_purge_erases_every_copy_and_keeps_other_rows(cluster, unique_name, secret):
    database = connect(cluster)
    kept_rows, secret_rows = make_rows("kept", 3000), make_rows(secret, 40)
    table = database.create_table(unique_name, kept_rows + secret_rows[:20], primary_key="id")
    other_table = database.create_table(f"{unique_name}_2", make_rows("a", 1), primary_key="id")
    other_rows = make_rows("other", 60)
    writes = [(other_table, row) for row in other_rows]
    writes[::3] = [(table, row) for row in secret_rows[20:]]
    with ThreadPoolExecutor(32) as pool:
        results = list(pool.map(lambda write: write[0].upsert([write[1]]), writes))
    other_version = max(result.version for result in results[1::3])
    old_other_rows = other_table.snapshot(other_version).to_lance().to_table()
    # An overwritten value, and a rejected upload, whose error quotes its key.
    table.upsert([{"id": "kept-0", "text": secret}])
    table.upsert(kept_rows[:1])
    with pytest.raises(pennon.DuplicateKeyError):
        table.append(secret_rows[:1])
    old_snapshot = table.snapshot()
    assert old_snapshot.get(keys=[f"{secret}-0"]).num_rows == 1
    wait_for_copies(cluster, secret, ".lance/data/", "/shared/", "/archive/", "/log-", "/pages")
    table.delete(keys=[row["id"] for row in secret_rows[:30]])
    last_version = table.delete(where=f"text >= '{secret}'").version

    report = table.purge()

    assert find_copies(cluster, secret) == []
    assert report.expired_versions == range(1, report.first_retained_version)
    assert last_version in report.expired_versions
    assert report.down_node_ids == []
    assert read_rows(table) == sort_rows(kept_rows)
    with pytest.raises(pennon.NotFoundError):
        old_snapshot.get(keys=[f"{secret}-0"])
    assert other_table.snapshot(other_version).to_lance().to_table() == old_other_rows
    # From the store, since the caches would hide a damaged shared object.
    for owner, row_count in [(table, 3000), (other_table, 41)]:
        expected_rows, location = read_rows(owner), owner.describe().location
        RemoteTable(cluster.api, owner.describe().name).post("deregister")
        stored_rows = PlainTable(cluster, location).open().to_table().to_pylist()
        assert sort_rows(stored_rows) == expected_rows
        assert len(stored_rows) == row_count


def test_writers_continue_during_concurrent_purges(cluster, unique_name, secret):
    rows = [{"id": key, "count": 0} for key in ["a", "b", secret]]
    table = connect(cluster).create_table(unique_name, rows, primary_key="id")
    table.delete(keys=[secret])
    is_finished = threading.Event()

    def increment_counter(key):
        count = 0
        while not is_finished.wait(0.02):
            table.increment([{"id": key, "count": 1}])
            count += 1
        return count

    with ThreadPoolExecutor(7) as pool:
        counts = pool.map(increment_counter, "aabb")
        try:
            list(pool.map(lambda _: table.purge(), range(3)))
        finally:
            is_finished.set()
        counts = list(counts)
    assert [row["count"] for row in read_rows(table)] == [sum(counts[:2]), sum(counts[2:])]
    assert find_copies(cluster, secret) == []


def test_tag_and_lease_refuse_a_purge_that_then_changes_nothing(cluster, table, secret):
    native_table = connect(cluster).create_table(table.name, make_rows(secret, 2), primary_key="id")
    snapshot = native_table.snapshot()
    version = native_table.delete(keys=[f"{secret}-0"]).version
    table.post("tags/create", {"tag": "audit", "version": 1})
    with pytest.raises(pennon.InvalidInputError, match='tag "audit" retains version 1'):
        native_table.purge()
    table.post("tags/delete", {"tag": "audit"})
    with (
        snapshot.retain_version(),
        pytest.raises(pennon.InvalidInputError, match="a lease retains version 1"),
    ):
        native_table.purge()
    with (
        native_table.pause_compaction(),
        pytest.raises(pennon.InvalidInputError, match="a lease suspends"),
    ):
        native_table.purge()
    assert table.get_version() == version
    assert snapshot.to_lance().to_table().num_rows == 2


def test_every_interface_purges_for_an_administrator_only(cluster, table, secret):
    native_table = connect(cluster).create_table(table.name, make_rows(secret, 3), primary_key="id")
    writer = cluster.api.create_key(table.name, [], "write")
    with pytest.raises(ApiError, match="403"):
        RemoteTable(writer, table.name).post("purge")
    with pytest.raises(pennon.PermissionDeniedError):
        pennon.connect(cluster.url, writer.api_key).open_table(table.name).purge()

    async def purge_with_asyncio():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        return (await (await database.open_table(table.name)).purge()).first_retained_version

    def purge_with_http():
        reply = table.post("purge")
        while "purge_id" in reply:
            reply = table.post("purge", reply)
        return reply["first_retained_version"]

    purges = [
        lambda: asyncio.run(purge_with_asyncio()),
        purge_with_http,
        lambda: run_command(cluster, "purge", table.name)["first_retained_version"],
    ]
    for index, purge in enumerate(purges):
        version = native_table.delete(keys=[f"{secret}-{index}"]).version
        assert purge() > version
        assert find_copies(cluster, f"{secret}-{index}") == []
    logs = "".join(Path(node["log_file"]).read_text() for node in cluster.get_nodes("cache"))
    entries = [line for line in logs.splitlines() if "purge_table" in line and table.name in line]
    assert sum("PermissionDenied" not in entry for entry in entries) == 3


def test_indexes_are_built_again_with_their_options(own_cluster, secret):
    vectors = np.random.default_rng(0).random((400, 8), dtype=np.float32)
    rows = make_rows("kept", 399) + make_rows(secret, 1)
    data = pa.Table.from_pylist(rows)
    data = data.append_column("vector", pa.FixedSizeListArray.from_arrays(vectors.ravel(), 8))
    table = connect(own_cluster).create_table("indexed", data, primary_key="id")
    dataset = table.snapshot().to_lance()
    dataset.create_index("vector", "IVF_FLAT", metric="dot", num_partitions=2)
    dataset.create_scalar_index("id", "BTREE")
    dataset.create_scalar_index("text", "INVERTED", with_position=True, stem=False)
    old_details = {index.name: index.details for index in dataset.describe_indices()}
    assert any("_indices/" in key for key in find_copies(own_cluster, secret))
    assert any("_indices/" in key for key in find_copies(own_cluster, vectors[-1].tobytes()))
    table.delete(keys=[f"{secret}-0"])

    with run_indexer(own_cluster):
        table.create_index("id", "BITMAP", name="requested")
        wait_until(lambda: not table.list_indexes()[1].is_pending, "the indexer runs")
        table.purge()

    assert find_copies(own_cluster, secret) == find_copies(own_cluster, vectors[-1].tobytes()) == []
    assert [index.unindexed_row_count for index in table.list_indexes()] == [0] * 4
    dataset = table.snapshot().to_lance()
    details = {index.name: index.details for index in dataset.describe_indices()}
    assert details["text_idx"] == old_details["text_idx"]
    assert details["vector_idx"]["metric_type"] == "DOT"
    assert dataset.to_table(full_text_query="398")["id"].to_pylist() == ["kept-398"]


def test_registered_table_loses_its_old_files_and_dropped_columns(cluster, unique_name, secret):
    plain_table = PlainTable(cluster, f"imported/{unique_name}.lance")
    kept_rows = make_rows("kept", 10)
    data = pa.Table.from_pylist(kept_rows + make_rows(secret, 2))
    dataset = plain_table.write(data.append_column("note", pa.array([secret] * 12)), "create")
    dataset.delete(f"id = '{secret}-0'")
    dataset.optimize.compact_files(materialize_deletions_threshold=0)
    table = connect(cluster).register_table(unique_name, plain_table.location, primary_key="id")
    table.snapshot().to_lance().delete(f"id = '{secret}-1'")
    assert len(read_rows(table)) == 10
    table.snapshot().to_lance().drop_columns(["note"])
    wait_for_copies(cluster, secret, "/data/", "/_transactions/", "/_versions/")

    table.purge()

    assert find_copies(cluster, secret) == []
    assert read_rows(table) == sort_rows(plain_table.open().to_table().to_pylist()) == kept_rows


def test_interrupted_purge_is_repeated_and_returning_nodes_erase_their_disks(own_cluster, secret):
    cluster, kept_rows = own_cluster, make_rows("kept", 100)
    table = connect(cluster).create_table("t", kept_rows + make_rows(secret, 5), primary_key="id")
    copies = run_command(cluster, "placement", "t")
    [primary] = [node for node in cluster.get_nodes("cache") if node["id"] == copies[0]["node_id"]]
    leader = cluster.get_leader()
    wait_for_copies(cluster, secret, primary["data_dir"], leader["data_dir"])
    version = table.delete(where=f"text >= '{secret}'").version

    command = [BINARY, "purge", "t", "--url", cluster.url, "--api-key", cluster.api_key]
    with subprocess.Popen(command) as process:
        wait_until(lambda: table.snapshot().version > version, "the purge has started")
        process.kill()
    for node in [primary, leader]:
        stop_node(node, signal.SIGKILL)

    with pytest.raises(
        pennon.UnavailableError, match=f"reach node {leader['id']}, {primary['id']}, which"
    ):
        table.purge()

    directories = (primary["data_dir"], leader["data_dir"])
    assert [path for path in find_copies(cluster, secret) if not path.startswith(directories)] == []
    with start_node(primary), start_node(leader):
        assert find_copies(cluster, secret) == []
        assert read_rows(table) == sort_rows(kept_rows)
        assert table.purge().down_node_ids == []


def test_repeated_write_keeps_its_row_counts_after_a_purge(cluster, table):
    native_table = connect(cluster).create_table(table.name, make_rows("a", 5), primary_key="id")
    transaction_id = cluster.api.post("/v1/transaction-id")["transaction_id"]

    def delete_rows():
        return table.post("delete", {"predicate": "id < 'a-3'"}, transaction_id=transaction_id)

    reply = delete_rows()
    native_table.purge()
    assert reply["num_deleted_rows"] == 3
    assert delete_rows() == reply


def test_purge_covers_earlier_table_ids_and_its_archive_can_be_restored(tmp_path, secret):
    kept_rows = make_rows("kept", 5)
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        database = connect(cluster)
        database.create_table("t", kept_rows + make_rows(secret, 1), primary_key="id")
        database.create_table("other", kept_rows, primary_key="id").delete(keys=["kept-0"])
        run_command(cluster, "archive")
        wait_for_copies(cluster, secret, "/archive/", "/pages")
    for is_purged in [False, True]:
        erase_catalog(tmp_path)
        with start_cluster(tmp_path, *SETTINGS) as cluster:
            run_command(cluster, "restore")
            database = connect(cluster)
            table = database.open_table("t")
            if not is_purged:
                table.delete(keys=[f"{secret}-0"])
                first_version = table.purge().first_retained_version
            assert find_copies(cluster, secret) == []
            assert min(info.version for info in table.list_versions()) == first_version
            assert read_rows(table) == kept_rows
            old_rows = database.open_table("other").snapshot(1).to_lance().to_table()
            assert old_rows.to_pylist() == kept_rows
    shutil.rmtree(tmp_path / "data")


def test_shared_object_of_an_earlier_release_fails_the_purge(own_cluster, secret):
    table = connect(own_cluster).create_table("t", make_rows("kept", 1), primary_key="id")
    table.append(make_rows(secret, 1))
    table.delete(keys=[f"{secret}-0"])
    [key, *_] = [key for key in find_copies(own_cluster, secret) if "/shared/" in key]
    old_object = {"Bucket": own_cluster.ready["store"]["bucket"], "Key": key[:-8] + "00000000"}
    own_cluster.connect_store().put_object(**old_object, Body=f"{secret}LANC".encode())
    with pytest.raises(pennon.PennonError, match="an earlier release wrote"):
        table.purge()
    own_cluster.connect_store().delete_object(**old_object)
    table.purge()
    assert find_copies(own_cluster, secret) == []


def test_later_purge_scans_only_later_objects(tmp_path, secret):
    with start_cluster(tmp_path, *SETTINGS, "--catalog-set=transaction_lifetime_s=10") as cluster:
        table = connect(cluster).create_table("t", make_rows("kept", 1), primary_key="id")
        for index in range(2):
            table.append(make_rows(secret, 1))
            table.delete(keys=[f"{secret}-0"])
            [key, *_] = [key for key in find_copies(cluster, secret) if "/shared/" in key]
            table.purge()
            assert find_copies(cluster, secret) == []
            if index == 0:
                # A scan of this object would fail. Its key starts with its time in milliseconds.
                time_ms = int(key[-32:-20], 16) - 30_000
                bucket, key = (
                    cluster.ready["store"]["bucket"],
                    f"{key[:-32]}{time_ms:012x}{key[-20:]}",
                )
                cluster.connect_store().put_object(Bucket=bucket, Key=key, Body=b"LANC")
    shutil.rmtree(tmp_path / "data")
