"""What a drop keeps and deletes, with real Lance tables and a real S3 API."""

import os
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import lance
import pyarrow as pa
import pytest
from botocore.exceptions import ClientError
from bucket import PlainTable
from cluster import (
    GATEWAY_BUCKET,
    Cluster,
    RemoteTable,
    erase_catalog,
    run_command,
    start_cluster,
    wait_until,
)
from lance.file import LanceFileWriter
from lance.fragment import DataFile, FragmentMetadata
from release_fixture import FAST_STORE

import pennon

SETTINGS = [
    *FAST_STORE,
    "--catalog-set=default_retention_s=1",
    "--catalog-set=transaction_lifetime_s=2",
    "--catalog-set=orphan_age_s=4",
    "--catalog-set=archive_interval_ms=200",
    "--catalog-set=cleanup_interval_ms=200",
    "--cache-set=export_interval_s=1",
    "--cache-set=export_requests_per_s=1000",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cleanup")
    with start_cluster(directory, *SETTINGS) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory / "data", ignore_errors=True)


def make_large_rows() -> pa.Table:
    """Too large for a shared object."""
    return pa.table({"id": range(500), "payload": [os.urandom(4000) for _ in range(500)]})


def list_paths(cluster: Cluster, location: str) -> set[str]:
    bucket, prefix = cluster.ready["store"]["bucket"], f"{location}/"
    reply = cluster.connect_store().list_objects_v2(Bucket=bucket, Prefix=prefix)
    return {entry["Key"].removeprefix(prefix) for entry in reply.get("Contents", [])}


def put_object(cluster: Cluster, key: str) -> None:
    cluster.connect_store().put_object(Bucket=cluster.ready["store"]["bucket"], Key=key, Body=b"x")


def drop_new_table(cluster: Cluster) -> str:
    """Returns its location."""
    database, name = pennon.connect(cluster.url, cluster.api_key), f"t{uuid.uuid4().hex}"
    location = database.create_table(name, make_large_rows(), retention_s=0).describe().location
    database.drop_table(name)
    return location


def wait_for_cleanup(cluster: Cluster) -> None:
    """Returns once cleanup has deleted a table that was dropped after the call."""
    location = drop_new_table(cluster)
    wait_until(lambda: not list_paths(cluster, location), "a dropped table is deleted")


def test_dropped_table_is_kept_for_its_retention(cluster: Cluster, unique_name: str) -> None:
    database, rows = pennon.connect(cluster.url, cluster.api_key), make_large_rows()
    table = database.create_table(unique_name, rows, primary_key="id", retention_s=3600)
    version = table.delete(keys=[0]).version
    database.drop_table(unique_name)
    wait_for_cleanup(cluster)

    database.create_table(unique_name, rows.schema, retention_s=0)
    with pytest.raises(pennon.PennonError, match="already exists"):
        database.undrop_table(unique_name)
    database.drop_table(unique_name)
    database.undrop_table(unique_name)

    table = database.open_table(unique_name)
    assert table.snapshot(version=1).to_lance().to_table().to_pydict() == rows.to_pydict()
    assert table.snapshot(version=version).get(keys=[0, 1])["id"].to_pylist() == [1]
    assert table.append(rows.slice(0, 1)).version > version
    with pytest.raises(pennon.PennonError, match="was dropped within its retention"):
        database.undrop_table("absent")


def test_earlier_table_is_undropped_only_by_id_once_the_last_one_is_deleted(
    cluster: Cluster, unique_name: str
) -> None:
    database = pennon.connect(cluster.url, cluster.api_key)
    table_ids = []
    for key, retention_s in enumerate([3600, 1]):
        rows = [{"id": key}]
        table = database.create_table(unique_name, rows, primary_key="id", retention_s=retention_s)
        table_ids.append(table.describe().table_id)
        database.drop_table(unique_name)
    for _ in range(2):
        wait_for_cleanup(cluster)

    with pytest.raises(pennon.PennonError, match=f"table_id {table_ids[0]}"):
        database.undrop_table(unique_name)
    with pytest.raises(pennon.PennonError, match="was dropped within its retention"):
        database.undrop_table(unique_name, table_id=table_ids[1])
    database.undrop_table(unique_name, table_id=table_ids[0])
    assert database.open_table(unique_name).get(keys=[0]).num_rows == 1


def test_new_owner_of_a_namespace_cannot_undrop_its_earlier_tables(
    cluster: Cluster, unique_name: str
) -> None:
    database, name = pennon.connect(cluster.url, cluster.api_key), f"{unique_name}$t"

    def create_namespace(permission: str) -> pennon.Database:
        database.create_namespace(unique_name)
        key = cluster.api.create_key(uuid.uuid4().hex, [unique_name], permission)
        return pennon.connect(cluster.url, key.api_key)

    owner = create_namespace("admin")
    owner.create_table(name, [{"id": 1}], retention_s=3600)
    owner.drop_table(name)
    writer_key = cluster.api.create_key(uuid.uuid4().hex, [unique_name], "write")
    with pytest.raises(pennon.PennonError, match="Admin"):
        pennon.connect(cluster.url, writer_key.api_key).undrop_table(name)
    owner.undrop_table(name)
    owner.drop_table(name)
    cluster.api.post(f"/v1/namespace/{unique_name}/drop")

    with pytest.raises(pennon.PennonError, match="was dropped too"):
        create_namespace("admin").undrop_table(name)
    database.undrop_table(name)
    assert database.list_tables(unique_name) == [name]


def test_dropped_table_survives_a_restore(tmp_path: Path) -> None:
    rows = make_large_rows()
    with start_cluster(tmp_path, *FAST_STORE) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        database.create_table("t", rows).append(rows.slice(0, 1))
        database.drop_table("t")
        run_command(cluster, "archive")
    erase_catalog(tmp_path)

    with start_cluster(tmp_path, *FAST_STORE, "--catalog-set=ownership_lease_ms=2000") as cluster:
        assert run_command(cluster, "restore") == []
        run_command(cluster, "undrop", "t")
        assert RemoteTable(cluster.api, "t").open_lance().to_table().num_rows == len(rows) + 1
    shutil.rmtree(tmp_path / "data")


@pytest.mark.parametrize("is_retention_set", [False, True])
def test_drop_deletes_registered_files_only_after_the_user_set_the_retention(
    cluster: Cluster, table: RemoteTable, is_retention_set: bool
) -> None:
    plain_table, rows = PlainTable(cluster, f"imports/{table.name}"), make_large_rows()
    plain_table.write(rows, "create")
    own_files = {path for path in list_paths(cluster, plain_table.location) if "data/" in path}
    PlainTable(cluster, f"{plain_table.location}/nested.lance").write(rows.slice(0, 1), "create")
    for path in ["NOTES.txt", "data/unused.lance"]:
        put_object(cluster, f"{plain_table.location}/{path}")
    earlier_paths = list_paths(cluster, plain_table.location)

    table.post("register", {"location": plain_table.uri})
    if is_retention_set:
        run_command(cluster, "retention", table.name, "1")
    plain_table.wait_for_version(table.insert(rows))
    table.post("drop")

    expected_paths = earlier_paths - own_files if is_retention_set else earlier_paths
    wait_for_cleanup(cluster)
    wait_until(
        lambda: list_paths(cluster, plain_table.location) <= expected_paths, "the table is deleted"
    )
    assert list_paths(cluster, plain_table.location) == expected_paths
    if not is_retention_set:
        assert plain_table.write(rows, "append").count_rows() == 2 * len(rows)


def test_file_name_cannot_be_reused_after_its_deletion(
    cluster: Cluster, table: RemoteTable, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    table.create(pa.table({"id": [0]}))
    gateway, location = table.connect_gateway()

    def append_file(name: str, value: int) -> None:
        dataset, rows = table.open_lance(), pa.table({"id": [value]})
        with LanceFileWriter(str(tmp_path / name), version=dataset.data_storage_version) as writer:
            writer.write_batch(rows)
        key = f"{location}/data/{name}"
        gateway.put_object(Bucket=GATEWAY_BUCKET, Key=key, Body=(tmp_path / name).read_bytes())
        fragment = FragmentMetadata(0, [DataFile.create(dataset, name)], rows.num_rows)
        append = lance.LanceOperation.Append([fragment])
        lance.LanceDataset.commit(dataset, append, read_version=dataset.version)

    # A client's DELETE leaves the object to cleanup, so it does not make the name available.
    target = {"Bucket": GATEWAY_BUCKET, "Key": f"{location}/data/uncommitted.lance"}
    gateway.put_object(**target, Body=b"old")
    gateway.delete_object(**target)
    with pytest.raises(ClientError, match="cannot be overwritten"):
        gateway.put_object(**target, Body=b"new")

    append_file("part-0.lance", 1)
    assert table.open_lance().to_table()["id"].to_pylist() == [0, 1]
    table.write_lance(pa.table({"id": [0]}), "overwrite")
    wait_until(
        lambda: "data/part-0.lance" not in list_paths(cluster, location), "cleanup deletes the file"
    )
    wait_for_cleanup(cluster)
    with pytest.raises(OSError, match="commit"):
        append_file("part-0.lance", 2)
    # Lance logs the cause of a refusal by the catalog, and omits it from the exception.
    assert "cannot reuse a file name" in capfd.readouterr().err
    append_file("part-1.lance", 2)
    assert table.open_lance().to_table()["id"].to_pylist() == [0, 2]


def test_deletion_that_fails_inside_a_200_is_repeated(cluster: Cluster) -> None:
    cluster.set_store_behavior(latency_ms=[0, 0], error_rate=0, delete_error_rate=0.9)
    try:
        wait_for_cleanup(cluster)
    finally:
        cluster.set_store_behavior(delete_error_rate=0.0)


def test_abandoned_uploads_are_aborted_unless_they_are_foreign(
    cluster: Cluster, unique_name: str
) -> None:
    database = pennon.connect(cluster.url, cluster.api_key)
    location = database.create_table(unique_name, [{"id": 1}]).describe().location
    client, bucket = cluster.connect_store(), cluster.ready["store"]["bucket"]
    foreign_keys = {"backups/data/rows.lance", f"{location}/backup.tar"}
    own_keys = {
        f"{location}/data/rows.lance",
        f"tables/1.lance/data/pennon-{uuid.uuid4().hex}.lance",
        "_pennon/archive/00000000000000000001",
    }
    for key in [*foreign_keys, *own_keys]:
        client.create_multipart_upload(Bucket=bucket, Key=key)

    def list_upload_keys() -> set[str]:
        uploads = client.list_multipart_uploads(Bucket=bucket).get("Uploads", [])
        return {upload["Key"] for upload in uploads}

    wait_until(lambda: not list_upload_keys() & own_keys, "the uploads are aborted")
    assert list_upload_keys() >= foreign_keys
