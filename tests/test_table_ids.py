"""A write goes to the table that it read, or is refused."""

import json
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import lance
import pytest
from cluster import (
    ApiError,
    Cluster,
    RemoteTable,
    encode_ipc,
    erase_catalog,
    run_command,
    start_cluster,
)
from release_fixture import FAST_STORE
from rows import make_rows, scan_keys

import pennon
from pennon import _lance

UPSERT = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
MANIFEST = {"version": 2, "manifest_path": ""}
LEASE = {"lease_id": 1}
# Each route of a table, with its body and its query.
REQUESTS: dict[str, tuple[Any, dict[str, Any]]] = {
    "create": (make_rows([9]), {"mode": "overwrite"}),
    "insert": (make_rows([9]), {}),
    "merge_insert": (make_rows([9]), UPSERT),
    "delete_rows": ({"keys": [1]}, {}),
    "take": ({"keys": [1]}, {}),
    "rename": ({"new_table_name": "unused"}, {}),
    "register": ({"location": "unused"}, {}),
    "version/create": (MANIFEST, {}),
    "tags/create": ({"tag": "a", "version": 1}, {}),
    "tags/update": ({"tag": "a", "version": 1}, {}),
    "tags/delete": ({"tag": "a"}, {}),
    "tags/version": ({"tag": "a"}, {}),
    "lease/acquire": ({"kind": "compaction", "duration_s": 1}, {}),
    "lease/renew": (LEASE | {"duration_s": 1}, {}),
    "lease/release": (LEASE, {}),
} | {
    route: ({}, {})
    for route in [
        *["declare", "describe", "exists", "drop", "deregister", "count_rows", "prefetch"],
        *["version/list", "version/describe", "tags/list"],
    ]
}
DELETE_TRANSACTION = {
    "read_version": 1,
    "new_fragments": [],
    "updated_fragments": [],
    "removed_fragment_ids": [0],
    "is_update": False,
}
REQUESTS["commit_transaction"] = ({"transaction": DELETE_TRANSACTION}, {})


def create_table(table: RemoteTable) -> RemoteTable:
    return table.create(make_rows([1, 2]), primary_key="id")


def rename_table(table: RemoteTable, new_name: str) -> RemoteTable:
    table.post("rename", {"new_table_name": new_name})
    return RemoteTable(table.api, f"{table.name.split('$')[0]}${new_name}")


@pytest.fixture
def target(cluster: Cluster, unique_name: str) -> RemoteTable:
    """The table `t`, with the keys 1 and 2, in a namespace of its own."""
    cluster.api.post(f"/v1/namespace/{unique_name}/create")
    return create_table(RemoteTable(cluster.api, f"{unique_name}$t"))


def replace_by_overwrite(_: Cluster, table: RemoteTable) -> None:
    table.create(make_rows([1, 2]), mode="overwrite")


def replace_by_drop(_: Cluster, table: RemoteTable) -> None:
    table.post("drop")
    create_table(table)


def replace_by_renames(_: Cluster, table: RemoteTable) -> None:
    successor = create_table(RemoteTable(table.api, f"{table.name}_next"))
    rename_table(table, "backup")
    rename_table(successor, "t")


def replace_by_undrop(cluster: Cluster, table: RemoteTable) -> None:
    table.post("drop")
    rename_table(create_table(table), "other")
    pennon.connect(cluster.url, cluster.api_key).undrop_table(table.name)


def replace_by_registration(cluster: Cluster, table: RemoteTable) -> None:
    table.post("register", {"location": table.post("deregister")["location"]})


def replace_by_lance_client(_: Cluster, table: RemoteTable) -> None:
    schema = table.open_lance().schema
    table.post("drop")
    table.write_lance(make_rows([1, 2]).cast(schema), "create", enable_stable_row_ids=True)


def replace_with_namespace(cluster: Cluster, table: RemoteTable) -> None:
    table.post("drop")
    for route in ["drop", "create"]:
        cluster.api.post(f"/v1/namespace/{table.name.split('$')[0]}/{route}")
    create_table(table)


def check_table_id_is_required(table: RemoteTable) -> None:
    base = {"base_version": table.get_version()}
    for route, body, query in [
        ("insert", make_rows([9]), base),
        ("merge_insert", make_rows([9]), UPSERT | base),
        ("delete_rows", {"keys": [1]}, base),
        ("delete_rows", {"row_ids": [0]}, {}),
        ("commit_transaction", {"transaction": DELETE_TRANSACTION}, {}),
    ]:
        with pytest.raises(ApiError, match=r"400 InvalidInput.*needs table_id"):
            table.post(route, body, **query)
    assert table.take(row_ids=[0, 1])["id"].to_pylist() == [1, 2]

    table.upsert(make_rows([3]), table_id=table.get_id(), **base)
    table.delete(row_ids=[0], table_id=table.get_id())
    table.upsert(make_rows([4]))
    table.delete(keys=[2])
    assert scan_keys(table) == [3, 4]


@pytest.mark.parametrize(
    "replace",
    [
        replace_by_overwrite,
        replace_by_drop,
        replace_by_renames,
        replace_by_undrop,
        replace_by_registration,
        replace_by_lance_client,
        replace_with_namespace,
    ],
)
def test_write_that_depends_on_a_read_needs_table_id_on_a_reused_name(
    cluster: Cluster, target: RemoteTable, replace: Callable[[Cluster, RemoteTable], None]
) -> None:
    replace(cluster, target)
    check_table_id_is_required(target)


def test_name_of_only_one_table_needs_no_table_id(cluster: Cluster, target: RemoteTable) -> None:
    rename_table(rename_table(target, "other"), "t")
    target.post("drop")
    target.post("declare")
    target.post("drop")
    pennon.connect(cluster.url, cluster.api_key).undrop_table(target.name)
    declared = RemoteTable(cluster.api, f"{target.name}_declared")
    declared.post("declare")
    reused = create_table(RemoteTable(cluster.api, f"{target.name}_reused"))
    replace_by_overwrite(cluster, reused)

    for table in [target, create_table(declared), rename_table(reused, "new")]:
        table.post("delete_rows", {"row_ids": [0]}, base_version=1)
        assert scan_keys(table) == [2]


def test_reused_names_survive_a_restart_and_a_restore(tmp_path: Path) -> None:
    with start_cluster(tmp_path, *FAST_STORE) as cluster:
        for name in ["kept", "recreated", "dropped", "dropped_before_restore"]:
            create_table(RemoteTable(cluster.api, name))
        replace_by_drop(cluster, RemoteTable(cluster.api, "recreated"))
        for name in ["dropped", "dropped_before_restore"]:
            RemoteTable(cluster.api, name).post("drop")
    with start_cluster(tmp_path, *FAST_STORE) as cluster:
        check_table_id_is_required(RemoteTable(cluster.api, "recreated"))
        check_table_id_is_required(create_table(RemoteTable(cluster.api, "dropped")))
        run_command(cluster, "archive")
    erase_catalog(tmp_path)
    with start_cluster(tmp_path, *FAST_STORE) as cluster:
        run_command(cluster, "restore")
        check_table_id_is_required(RemoteTable(cluster.api, "kept"))
        check_table_id_is_required(create_table(RemoteTable(cluster.api, "dropped_before_restore")))
    shutil.rmtree(tmp_path / "data")


def test_every_route_refuses_the_id_of_another_table(cluster: Cluster, target: RemoteTable) -> None:
    old_id = target.get_id()
    replace_by_overwrite(cluster, target)
    new_id = target.get_id()
    for route, (body, query) in REQUESTS.items():
        with pytest.raises(ApiError, match="404 TableNotFound"):
            target.post(route, body, table_id=old_id, **query)
        if isinstance(body, dict):
            with pytest.raises(ApiError, match="404 TableNotFound"):
                target.post(route, body | {"table_id": old_id})
    assert (target.get_id(), target.get_version()) == (new_id, 1)


def test_table_id_is_reported_and_never_ignored(cluster: Cluster, target: RemoteTable) -> None:
    table_id, path = target.get_id(), f"/v1/table/{target.name}/describe"
    _, headers = cluster.api.send("POST", path, b"", headers={"x-pennon-table-id": str(table_id)})
    assert headers["x-pennon-table-id"] == str(table_id)
    db = pennon.connect(cluster.url, cluster.api_key)
    assert db.open_table(target.name).describe().table_id == table_id

    for body, query, header in [
        ({"table_id": table_id}, {}, {"x-pennon-table-id": "1"}),
        ({}, {"table_id": table_id}, {"x-pennon-table-id": "1"}),
        ({"table_id": [table_id]}, {}, {}),
        ({}, {"table_id": ""}, {}),
    ]:
        with pytest.raises(ApiError, match=r"400 InvalidInput.*table_id"):
            cluster.api.send("POST", path, json.dumps(body).encode(), query, header)
    for other_path in ["/v1/namespace/$/exists", "/v1/table/batch-commit"]:
        with pytest.raises(ApiError, match=r"400 InvalidInput.*table_id"):
            cluster.api.post(other_path, table_id=table_id)


def test_rebased_python_commit_follows_its_table_through_a_rename(
    cluster: Cluster, target: RemoteTable
) -> None:
    table = pennon.connect(cluster.url, cluster.api_key).open_table(target.name)
    replace_by_renames(cluster, target)
    assert table.commit(lance.Transaction(1, lance.LanceOperation.Delete([], [0], "true"))) == 2
    assert (table.describe().row_count, target.get_version()) == (0, 1)


def test_python_commit_fails_if_the_name_passes_to_another_table(
    cluster: Cluster, target: RemoteTable, monkeypatch: pytest.MonkeyPatch
) -> None:
    table = pennon.connect(cluster.url, cluster.api_key).open_table(target.name)
    commit_transaction = _lance.commit_transaction

    def commit_after_renames(*arguments: Any) -> int:
        replace_by_renames(cluster, target)
        return commit_transaction(*arguments)

    monkeypatch.setattr(_lance, "commit_transaction", commit_after_renames)
    with pytest.raises(pennon.NotFoundError):
        table.commit(lance.Transaction(1, lance.LanceOperation.Restore(1)))
    assert target.get_version() == 1


def test_python_client_writes_to_a_reused_name(cluster: Cluster, target: RemoteTable) -> None:
    replace_by_overwrite(cluster, target)
    table = pennon.connect(cluster.url, cluster.api_key).open_table(target.name)
    dataset = table.snapshot().to_lance()
    table.commit(lance.fragment.write_fragments(make_rows([3]), dataset, return_transaction=True))
    dataset.insert(make_rows([4]))
    table.snapshot().delete(row_ids=[0])
    assert scan_keys(target) == [2, 3, 4]


def test_dataset_of_a_snapshot_never_reaches_the_next_table(
    cluster: Cluster, target: RemoteTable
) -> None:
    db = pennon.connect(cluster.url, cluster.api_key)
    dataset = db.open_table(target.name).snapshot().to_lance()
    replace_by_renames(cluster, target)
    version = target.insert(make_rows([3]))

    dataset.checkout_latest()
    assert dataset.to_table()["id"].to_pylist() == [1, 2]
    for write in [lambda: dataset.delete("id = 1"), lambda: dataset.insert(make_rows([4]))]:
        with pytest.raises(OSError, match="version 2"):
            write()
    assert (target.get_version(), scan_keys(target)) == (version, [1, 2, 3])


def test_overwrite_with_table_id_fails_if_the_table_is_replaced_during_the_upload(
    cluster: Cluster, target: RemoteTable
) -> None:
    def send_chunks() -> Iterator[bytes]:
        data = encode_ipc(make_rows([9]))
        yield data[:-8]
        replace_by_renames(cluster, target)
        yield data[-8:]

    with pytest.raises(ApiError, match="404 TableNotFound"):
        target.post("create", send_chunks(), mode="overwrite", table_id=target.get_id())
    assert scan_keys(target) == [1, 2]
    target.create(make_rows([9]), mode="overwrite", table_id=target.get_id())
    assert scan_keys(target) == [9]


@pytest.mark.parametrize(
    "replace_table", [replace_by_overwrite, replace_by_drop, replace_by_renames]
)
def test_pinned_read_needs_the_id_only_for_a_version_of_the_earlier_table(
    cluster, target, replace_table
):
    target.insert(make_rows([3]))
    replace_table(cluster, target)
    assert [target.insert(make_rows([key])) for key in [4, 5]] == [2, 3]
    with pytest.raises(ApiError, match="table_id"):
        target.take(keys=[1], version=2)
    with pytest.raises(ApiError, match="table_id"):
        target.post("count_rows", {"version": 1})
    assert target.take(keys=[4], version=2, table_id=target.get_id()).num_rows == 1
    assert target.take(keys=[5], version=3).num_rows == 1


def test_pinned_read_needs_no_id_after_the_same_table_is_registered_again(cluster, target):
    replace_by_overwrite(cluster, target)
    assert target.insert(make_rows([3])) == 2
    target.post("tags/create", {"tag": "second", "version": 2})
    for _ in range(2):
        replace_by_registration(cluster, target)
        assert target.take(keys=[3], version=2).num_rows == 1
    target.post("tags/delete", {"tag": "second"})
    with pytest.raises(ApiError, match="table_id"):
        target.take(keys=[1], version=1)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_pinned_read_needs_the_id_after_another_table_is_registered(cluster, target, is_rebuilt):
    location = target.post("deregister")["location"]
    if is_rebuilt:
        store, (bucket, prefix) = cluster.connect_store(), location.split("/", 3)[2:]
        for entry in store.list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/")["Contents"]:
            store.delete_object(Bucket=bucket, Key=entry["Key"])
    else:
        location = cluster.get_store_uri(target.name.replace("$", "-"))
    lance.write_dataset(make_rows([7]), location, storage_options=cluster.get_store_options())
    target.post("register", {"location": location})
    with pytest.raises(ApiError, match="table_id"):
        target.post("count_rows", {"version": 1})


@pytest.mark.parametrize("has_table_id", [False, True])
def test_write_by_name_is_refused_if_its_table_is_renamed_during_the_upload(
    cluster, target, has_table_id
):
    body = encode_ipc(make_rows([3]))
    query = {"transaction_id": cluster.api.post("/v1/transaction-id")["transaction_id"]}
    query |= {"table_id": target.get_id()} if has_table_id else {}

    def generate_chunks() -> Iterator[bytes]:
        yield body[:-20]
        time.sleep(1)
        replace_by_renames(cluster, target)
        yield body[-20:]

    def send_upsert(rows: Any) -> int:
        try:
            target.upsert(rows, **query)
        except ApiError as error:
            return error.status
        return 200

    status = send_upsert(generate_chunks())
    backup = RemoteTable(target.api, target.name.replace("$t", "$backup"))
    # A slow node may resolve the name after the rename.
    if status == 200:
        assert scan_keys(backup if has_table_id else target) == [1, 2, 3]
    else:
        assert send_upsert(make_rows([3])) == status == (404 if has_table_id else 409)
        assert scan_keys(target) == scan_keys(backup) == [1, 2]
