"""Today's build on the stored data of released builds. See release_fixture.py."""

import fcntl
import json
import shutil
import subprocess
import tarfile
import time
import uuid
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil
import pyarrow as pa
import pytest
from bucket import PlainTable, find_plain_table
from cluster import (
    BINARY,
    Api,
    ApiError,
    Cluster,
    RemoteTable,
    erase_catalog,
    run_command,
    start_cluster,
    wait_until,
)
from node_process import has_exited
from release_fixture import FAST_STORE, describe_version, list_tags, list_versions
from rows import make_rows, make_vector
from store_proxy import start_proxied_cluster

import pennon

FIXTURE_PATHS = sorted((Path(__file__).parent / "releases").glob("*.tar.xz"))
# The exports of these releases lack the fragment guard, so their directories need a cleanup guard.
UNGUARDED_RELEASES = ["1a9bdf7", "8f4e5eb", "16d2364"]
NAMESPACES = ["in_log", "in_snapshot"]
SETTINGS = [
    *FAST_STORE,
    # Cleanup runs beside the checks, and takes every stored object for an old one.
    "--catalog-set=transaction_lifetime_s=10",
    "--catalog-set=orphan_age_s=10",
    "--catalog-set=cleanup_interval_ms=200",
    "--catalog-set=archive_interval_ms=500",
    "--cache-set=export_interval_s=1",
    "--cache-set=export_requests_per_s=1000",
]


@pytest.fixture(params=FIXTURE_PATHS, ids=lambda path: path.name.split(".")[0])
def expected(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[dict[str, Any]]:
    """Unpacks a fixture as the data directory of `start_cluster(tmp_path)`."""
    with tarfile.open(request.param) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path / "data")
    release = request.param.name.split(".")[0]
    with request.param.open() as file:
        # Two copies have one cluster id and the same logged addresses, so they must not overlap.
        fcntl.flock(file, fcntl.LOCK_EX)
        yield {"release": release, **json.loads((tmp_path / "data/expected.json").read_text())}
    shutil.rmtree(tmp_path / "data", ignore_errors=True)


def check_tables(cluster: Cluster, expected_tables: dict[str, Any]) -> None:
    """Compaction may add versions at any time, so every check names a recorded one."""
    for name, expected_table in expected_tables.items():
        table, versions = RemoteTable(cluster.api, name), expected_table["versions"]
        assert list_tags(table) == expected_table["tags"], name
        contents = expected_table["contents"]
        if name.endswith("$expiring") and table.get_version() > versions[-1]:
            contents = {"1": contents["1"]}
        else:
            assert list_versions(table)[: len(versions)] == versions, name
        for version, description in contents.items():
            assert describe_version(table, int(version)) == description, (name, version)
        if name.endswith("$edited"):
            dataset = table.open_lance(versions[-1])
            query = {"column": "vector", "q": make_vector(9), "k": 1, "nprobes": 2}
            assert "ScalarIndexQuery" in dataset.scanner(filter="id = 9").explain_plan()
            assert dataset.to_table(filter="id = 9")["id"].to_pylist() == [9]
            assert dataset.to_table(nearest=query)["id"].to_pylist() == [9]


def check_namespaces_and_keys(cluster: Cluster, api_keys: dict[str, str]) -> None:
    assert cluster.api.get("/v1/namespace/$/list")["namespaces"] == NAMESPACES
    for namespace in NAMESPACES:
        reader = Api(cluster.url, api_keys[f"{namespace}-reader"])
        assert reader.get(f"/v1/namespace/{namespace}/list")["namespaces"] == ["empty"]
        description = reader.post(f"/v1/namespace/{namespace}/describe")
        assert description["properties"] == {"owner": namespace}
        with pytest.raises(ApiError, match="PermissionDenied"):
            RemoteTable(reader, f"{namespace}$edited").insert(make_rows([1000]))
        with pytest.raises(ApiError, match="Unauthenticated"):
            Api(cluster.url, api_keys[f"{namespace}-revoked"]).get("/v1/table")


def check_writes(cluster: Cluster, namespace: str) -> None:
    edited = RemoteTable(cluster.api, f"{namespace}$edited")
    with pytest.raises(ApiError, match="DuplicateKey"):
        edited.insert(make_rows([9]))
    edited.upsert(make_rows([9, 1000], revision=9))
    edited.delete(keys=[10])
    edited.open_lance().delete("id = 11")
    assert edited.take(keys=[9, 10, 11, 1000])["text"] == make_rows([9, 1000], revision=9)["text"]

    string_keys = RemoteTable(cluster.api, f"{namespace}$string_keys")
    string_keys.upsert(pa.table({"id": ["é"], "n": [5], "double": [10]}))
    assert string_keys.take(keys=["a", "é"])["double"].to_pylist() == [2, 10]

    RemoteTable(cluster.api, f"{namespace}$dropped").create(make_rows([1]))
    for name in ["edited", "expiring", "registered", "registered_unchanged", "dropped"]:
        table = RemoteTable(cluster.api, f"{namespace}${name}")
        row_count = table.open_lance().count_rows()
        version = table.insert(make_rows([2000]))
        exported = find_plain_table(cluster, table).wait_for_version(version)
        assert exported.to_table().num_rows == row_count + 1, name


def check_fences(cluster: Cluster, release: str) -> None:
    """A release may have left the directories of these tables writable."""
    for name, fenced_version in [("in_log$registered_unchanged", 4), ("unarchived", 1)]:
        plain_table = find_plain_table(cluster, RemoteTable(cluster.api, name))
        plain_table.wait_for_version(fenced_version)
        with pytest.raises(OSError, match="cannot be written"):
            plain_table.write(make_rows([1]), "append")
    created_names = ["in_log$edited"] if release in UNGUARDED_RELEASES else []
    for name in ["in_log$registered_unchanged", *created_names]:
        plain_table = find_plain_table(cluster, RemoteTable(cluster.api, name))
        wait_until(partial(plain_table.list_objects, "_refs/branches/"), f"{name} has a guard")


def check_cluster(cluster: Cluster, api_keys: dict[str, str], tables: dict[str, Any]) -> None:
    check_namespaces_and_keys(cluster, api_keys)
    assert {row["name"] for row in run_command(cluster, "tables")} == set(tables)
    check_tables(cluster, tables)
    for namespace in NAMESPACES:
        check_writes(cluster, namespace)


def test_stored_cluster_opens_whole_and_takes_writes(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        check_fences(cluster, expected["release"])
        check_cluster(cluster, expected["api_keys"], expected["tables"])
    # The caches are now cold, and the log holds the entries of both builds.
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        check_tables(cluster, expected["tables"])
        assert run_command(cluster, "upgrade", "status")["state"] == "finalizable"
        assert run_command(cluster, "upgrade", "finalize")["state"] == "current"
        check_tables(cluster, expected["tables"])
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        check_tables(cluster, expected["tables"])


def test_stored_bucket_restores_whole_and_takes_writes(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    erase_catalog(tmp_path)
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        run_command(cluster, "restore")
        check_cluster(cluster, expected["api_keys"], expected["archived_tables"])
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        check_tables(cluster, expected["archived_tables"])


@pytest.mark.parametrize("expected", FIXTURE_PATHS[:1], indirect=True)
def test_deregistration_records_the_registered_tags_that_an_archive_lacks(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    """A drop needs the record. Without it, a tag file with a later time also counts as a fork."""
    erase_catalog(tmp_path)
    with start_proxied_cluster(tmp_path, *SETTINGS) as (cluster, proxy):
        run_command(cluster, "restore")
        table = RemoteTable(cluster.api, "in_log$registered")
        key = f"{find_plain_table(cluster, table).location}/_refs/tags/original.json"
        table.post("tags/delete", {"tag": "original"})
        proxy.is_refused = lambda method, target: method == "PUT" and b".tag" in target
        with pytest.raises(ApiError, match="Internal"):
            table.post("deregister")
        proxy.is_refused = lambda method, target: False
        store = cluster.connect_store()
        file = store.get_object(Bucket="pennon", Key=key)["Body"].read()
        store.put_object(Bucket="pennon", Key=key, Body=file)
        table.post("deregister")


@pytest.mark.parametrize("expected", FIXTURE_PATHS[:1], indirect=True)
def test_tag_file_that_a_release_may_have_written_is_no_fork(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    erase_catalog(tmp_path)
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        run_command(cluster, "restore")
        table = RemoteTable(cluster.api, "in_log$edited")
        key = f"{find_plain_table(cluster, table).location}/_refs/tags/first.json"
        cluster.connect_store().put_object(Bucket="pennon", Key=key, Body=b'{"version": 1}')
        table.post("tags/delete", {"tag": "first"})
        table.post("deregister")


def test_first_start_that_is_killed_at_any_step_can_be_repeated(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    def count_bytes(pattern: str) -> int:
        with suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in (tmp_path / "data").glob(pattern))
        return 0

    def count_log_lines(text: str) -> int:
        return sum(path.read_text().count(text) for path in (tmp_path / "data").glob("*.log"))

    def count_archive_objects() -> int:
        paths = (tmp_path / "data").glob("store*/objects/index")
        return sum(path.read_bytes().count(b"_pennon/archive/") for path in paths)

    # The first write of the Raft log, the entry that migrates the state, and the first archive.
    for measure_progress in [
        partial(count_bytes, "catalog-*/log-*"),
        partial(count_log_lines, "started to lead"),
        count_archive_objects,
    ]:
        initial_progress = measure_progress()
        command = [BINARY, "dev", "--no-indexer", "--data-dir", tmp_path / "data", *SETTINGS]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                # A late kill in the previous step may have let the only archive through.
                deadline = time.monotonic() + 30
                while measure_progress() == initial_progress and time.monotonic() < deadline:
                    assert process.poll() is None
                    time.sleep(0.002)
                nodes = psutil.Process(process.pid).children()
                for node in nodes:
                    node.kill()
            finally:
                process.kill()
        wait_until(
            lambda nodes=nodes: all(has_exited({"pid": it.pid}) for it in nodes), "they exit"
        )
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        check_cluster(cluster, expected["api_keys"], expected["tables"])


@pytest.mark.parametrize("expected", FIXTURE_PATHS[-1:], indirect=True)
def test_address_from_a_release_needs_its_version_after_the_conversion(
    expected: dict[str, Any], tmp_path: Path
) -> None:
    """A release has not recorded whether an overwrite reused the addresses of the table."""
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        table = pennon.connect(cluster.url, cluster.api_key).open_table("in_log$registered")
        for key in range(100, 132):
            table.append(make_rows([key]))
        wait_until(lambda: table.describe().has_stable_row_ids, "the table has row ids")
        with pytest.raises(pennon.InvalidInputError, match="may have named another row"):
            table.delete(row_ids=[0])
        table.snapshot().delete(row_ids=[0])
        assert table.take(table.append(make_rows([200])).row_ids)["id"].to_pylist() == [200]


@pytest.mark.parametrize("expected", FIXTURE_PATHS[1:2], ids=["format 1"], indirect=True)
def test_copy_of_the_bucket_keeps_the_other_files_of_a_registered_table(
    tmp_path: Path, expected: dict[str, Any]
) -> None:
    """Format 1 recorded no fence version, below which the manifests would show the copy."""
    assert expected["release"] == "1a9bdf7"
    with start_cluster(tmp_path, *SETTINGS) as cluster:
        store, bucket = cluster.connect_store(), cluster.ready["store"]["bucket"]
        names = ["in_log$registered", "in_log$edited"]
        registered, created = (
            find_plain_table(cluster, RemoteTable(cluster.api, it)) for it in names
        )
        for key in registered.list_objects("_versions/"):
            with suppress(store.exceptions.NoSuchKey):
                body = store.get_object(Bucket=bucket, Key=key)["Body"].read()
                store.put_object(Bucket=bucket, Key=key, Body=body)

        def put_orphan(table: PlainTable) -> str:
            key = f"{table.location}/data/{uuid.uuid4()}.lance"
            store.put_object(Bucket=bucket, Key=key, Body=b"rows")
            return key

        copied_key = put_orphan(registered)
        # The second deletion follows a whole search in which `copied_key` was old enough.
        for _ in range(2):
            key = put_orphan(created)
            wait_until(lambda key=key: key not in created.list_objects("data/"), "cleanup has run")
        assert copied_key in registered.list_objects("data/")
