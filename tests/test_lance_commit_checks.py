"""What a Lance client's commit is checked against: the store, the catalog and the primary key."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import lance
import pyarrow as pa
import pytest
from bucket import find_plain_table
from cluster import ApiError, Cluster, RemoteTable, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, scan_keys, sort_rows, upsert_rows

import pennon

LANCE_ERRORS = (OSError, ValueError, RuntimeError)


def open_native(table: RemoteTable) -> pennon.Table:
    return pennon.connect(table.api.url, api_key=table.api.api_key).open_table(table.name)


def prepare_upsert(dataset: lance.LanceDataset, key: int) -> lance.Transaction:
    merge = dataset.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
    return merge.execute_uncommitted(make_rows([key], schema=KEYED_SCHEMA))[0]


def delete_client_files(cluster: Cluster, table: RemoteTable, directory: str) -> None:
    """As cleanup does with old uncommitted files. The cache keeps its copies."""
    store, prefix = cluster.connect_store(), find_plain_table(cluster, table).location
    for entry in store.list_objects_v2(Bucket="pennon", Prefix=f"{prefix}/{directory}")["Contents"]:
        if "pennon-" not in entry["Key"]:
            store.delete_object(Bucket="pennon", Key=entry["Key"])


@pytest.mark.parametrize("directory", ["data", "_deletions"])
def test_rebased_commit_of_a_deleted_file_is_refused(
    cluster: Cluster, table: RemoteTable, directory: str
) -> None:
    table.create(make_rows(range(20_000), schema=KEYED_SCHEMA))
    dataset = table.open_lance()
    if directory == "data":
        transaction = prepare_upsert(dataset, 1)
    else:
        fragment = dataset.get_fragments()[0].delete("id % 3 = 0")
        transaction = lance.Transaction(1, lance.LanceOperation.Delete([fragment], [], ""))
    delete_client_files(cluster, table, directory)
    with pytest.raises(pennon.PennonError, match=f"{directory}/"):
        open_native(table).commit(transaction)
    assert table.get_version() == 1


@pytest.mark.parametrize("directory", ["data", "_indices"])
def test_staged_commit_of_a_deleted_file_is_refused(tmp_path: Path, directory: str) -> None:
    """The disk tier keeps the file across the restart, which ends the upload's confirmation."""
    arguments = ["--cache-nodes=1", "--catalog-nodes=1", "--disk-bytes=1GiB"]
    with start_cluster(tmp_path, *arguments) as cluster:
        table = RemoteTable(cluster.api, "t").create(make_rows(range(10)))
        dataset = table.open_lance()
        if directory == "data":
            operation = lance.fragment.write_fragments(
                make_rows([10]), dataset, return_transaction=True
            ).operation
        else:
            index = dataset.create_index_uncommitted(
                "vector", "IVF_FLAT", num_partitions=1, fragment_ids=[0]
            )
            operation = lance.LanceOperation.CreateIndex([index], [])
        delete_client_files(cluster, table, directory)
    with start_cluster(tmp_path, *arguments) as cluster:
        table = RemoteTable(cluster.api, "t")
        with pytest.raises(LANCE_ERRORS, match="is not in the store"):
            lance.LanceDataset.commit(table.open_lance(), operation, read_version=1)
        assert table.get_version() == 1


def test_restore_of_an_expired_version_is_refused_although_the_node_holds_it(
    private_cluster: Cluster,
) -> None:
    """Version 1 stays until the next export, which other tables of a shared cluster would delay."""
    table = RemoteTable(private_cluster.api, "t")

    def list_versions() -> list[int]:
        return [entry["version"] for entry in table.post("version/list")["versions"]]

    table.create(make_rows([1]), retention_s=1)
    table.post("tags/create", {"tag": "first", "version": 1})
    tagged_dataset = table.open_lance()
    expired_dataset = table.write_lance(make_rows([2]), "overwrite")
    table.write_lance(make_rows([3]), "overwrite")
    wait_until(lambda: 2 not in list_versions(), "version 2 expires")
    with pytest.raises(LANCE_ERRORS, match="past its retention"):
        expired_dataset.restore()
    tagged_dataset.restore()
    assert scan_keys(table) == [1]
    table.post("tags/delete", {"tag": "first"})
    wait_until(lambda: 1 not in list_versions(), "the restore has released its lease")


def test_restored_deletion_file_keeps_its_name_after_the_restored_version_expires(
    tmp_path: Path,
) -> None:
    """The restart drops the expired version, which the node would otherwise hold in memory."""

    def list_versions() -> list[int]:
        return [entry["version"] for entry in table.post("version/list")["versions"]]

    arguments = ["--cache-nodes=1", "--catalog-nodes=1"]
    with start_cluster(tmp_path, *arguments) as cluster:
        table = RemoteTable(cluster.api, "t")
        table.create(make_rows(range(6), schema=KEYED_SCHEMA), retention_s=1)
        table.delete(keys=[0])
        dataset = table.open_lance()
        restored_version = dataset.version
        table.post("tags/create", {"tag": "source", "version": restored_version})
        table.delete(keys=[1])
        table.post("tags/create", {"tag": "between", "version": table.get_version()})
        dataset.restore()
        client_file = dataset.get_fragments()[0].deletion_file()
        table.post("tags/create", {"tag": "restore", "version": dataset.version})
        table.delete(keys=[2])
        table.post("tags/delete", {"tag": "source"})
        wait_until(lambda: restored_version not in list_versions(), "the restored version expires")
    with start_cluster(tmp_path, *arguments) as cluster:
        dataset = RemoteTable(cluster.api, "t").open_lance().checkout_version("restore")
        assert dataset.get_fragments()[0].deletion_file() == client_file
        assert sorted(dataset.to_table()["id"].to_pylist()) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_prepared_upsert_of_a_new_key_conflicts_with_a_later_write_of_it(
    table: RemoteTable, is_deleted: bool
) -> None:
    table.create(make_rows([1], schema=KEYED_SCHEMA))
    loser, unrelated = (prepare_upsert(table.open_lance(), key) for key in [2, 3])
    table.upsert(make_rows([2], revision=1))
    if is_deleted:
        table.delete(keys=[2])
    with pytest.raises(pennon.ConflictError):
        open_native(table).commit(loser)
    open_native(table).commit(unrelated)
    assert scan_keys(table) == ([1, 3] if is_deleted else [1, 2, 3])


def test_overwrite_that_keeps_the_key_column_keeps_the_primary_key(table: RemoteTable) -> None:
    def build_rows(keys: list[Any]) -> Any:
        """With a nullable key and no metadata, in another column order."""
        return pa.table({"text": ["a"] * len(keys), "id": pa.array(keys, pa.int64())})

    table.create(make_rows([1]), primary_key="id")
    refused_writes: list[tuple[Callable[[], Any], str]] = [
        (lambda: table.write_lance(build_rows([5, 5]), "overwrite"), "two rows have the primary"),
        (lambda: table.write_lance(build_rows([None]), "overwrite"), "null"),
        (lambda: table.write_lance(pa.table({"id": [0.5]}), "overwrite"), "has type Float64"),
    ]
    for write, cause in refused_writes:
        with pytest.raises(LANCE_ERRORS, match=cause):
            write()
    assert sort_rows(table.open_lance().to_table()) == sort_rows(make_rows([1]))

    dataset = table.write_lance(build_rows([5, 6]), "overwrite")
    # The handle still has the schema that it wrote.
    with pytest.raises(LANCE_ERRORS, match="primary key 5 exists"):
        dataset.insert(build_rows([5]))
    dataset.insert(build_rows([7]))
    upsert_rows(dataset, build_rows([6, 8]))
    dataset.alter_columns({"path": "id", "name": "key"})
    assert open_native(table).describe().primary_key == "key"
    assert table.take(keys=[1, 5, 8])["key"].to_pylist() == [5, 8]
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.insert(pa.table({"text": ["b"], "key": [7]}))

    table.write_lance(pa.table({"other": [1, 1]}), "overwrite")
    assert open_native(table).describe().primary_key is None


def test_table_with_too_many_rows_to_index_is_refused_until_they_are_removed(
    tmp_path: Path,
) -> None:
    """A file of nulls takes a few hundred bytes for any number of rows."""
    arguments = ["--cache-nodes=1", "--catalog-nodes=1", "--memory-bytes=128MiB"]
    with start_cluster(tmp_path, *arguments) as cluster:
        table = RemoteTable(cluster.api, "t").create(pa.table({"flag": [True]}))
        table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
        nulls = pa.chunked_array([pa.nulls(10_000_000, pa.bool_())] * 42)
        table.write_lance(pa.table({"flag": nulls}), "append", max_rows_per_file=10_000_000)
        with pytest.raises(ApiError, match="memory_bytes allows an index of"):
            table.take(row_ids=[0])
        table.open_lance(1).restore()
        assert table.take(row_ids=[0])["flag"].to_pylist() == [True]
