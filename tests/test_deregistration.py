"""Deregistration beside writers, cleanup, failures and crashes."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import timedelta
from functools import partial
from itertools import count, takewhile
from pathlib import Path

import pytest
from bucket import PlainTable, create_plain_tag, find_plain_table
from cluster import ApiError, Cluster, RemoteTable, run_command, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, scan_keys
from store_proxy import StoreProxy, start_proxied_cluster
from test_export import EXPORT_OFTEN
from test_registered_exports import CLEAN_UP_OFTEN


@pytest.fixture
def cleaning_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with start_cluster(tmp_path, "--cache-nodes=2", *EXPORT_OFTEN, *CLEAN_UP_OFTEN) as cluster:
        yield cluster


def read_keys(plain_table: PlainTable, version: int | str | None = None) -> list[int]:
    return sorted(plain_table.open(version).to_table()["id"].to_pylist())


def check_table_is_plain(plain_table: PlainTable, tags: dict[str, list[int]]) -> None:
    """Checks that Lance can write the table and clean it up, and that it has exactly `tags`."""
    dataset = plain_table.open()
    dataset.delete("id = -1")
    dataset.cleanup_old_versions(timedelta(0), error_if_tagged_old_versions=False)
    assert {tag: read_keys(plain_table, tag) for tag in dataset.tags.list()} == tags


def create_tagged_table(cluster: Cluster) -> tuple[RemoteTable, PlainTable]:
    """Tag `golden` has the keys 1 and 2, in a shared file with deletions that the head lacks."""
    table = RemoteTable(cluster.api, "t")
    table.create(make_rows([0, 1, 2], schema=KEYED_SCHEMA), retention_s=3600)
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    table.post("tags/create", {"tag": "golden", "version": table.delete(keys=[0])})
    run_command(cluster, "retention", "t", "1")
    return table, find_plain_table(cluster, table)


def fail_deregistration(cluster: Cluster, table: RemoteTable) -> None:
    """The attempt fails after it has written its manifests."""
    cluster.set_store_behavior(delete_error_rate=1)
    with pytest.raises(ApiError, match="Unavailable"):
        table.post("deregister")
    cluster.set_store_behavior(delete_error_rate=0)


def get_manifest_key(plain_table: PlainTable, version: int) -> str:
    return f"{plain_table.location}/_versions/{2**64 - 1 - version}.manifest"


def list_version_keys(plain_table: PlainTable, version: int) -> set[str]:
    """The keys of the manifest of `version` and of its data files."""
    return {get_manifest_key(plain_table, version)} | {
        f"{plain_table.location}/data/{file.path}"
        for fragment in plain_table.open(version).get_fragments()
        for file in fragment.data_files()
    }


def wait_for_manifest_deletion(plain_table: PlainTable, version: int) -> None:
    key = get_manifest_key(plain_table, version)
    wait_until(lambda: key not in plain_table.list_objects(), f"cleanup deletes version {version}")


def is_accepted(send_request: Callable[[], object]) -> bool:
    try:
        send_request()
    except ApiError as error:
        if error.status not in (404, 409, 503):
            raise
        return False
    return True


def test_acknowledged_writes_and_tags_are_in_the_deregistered_table(
    cluster: Cluster, table: RemoteTable
) -> None:
    plain_table = find_plain_table(cluster, table.create(make_rows([0])))
    with ThreadPoolExecutor(3) as executor:
        deregistration = executor.submit(table.post, "deregister")

        def list_accepted(send_request: Callable[[int], object]) -> list[int]:
            indexes = takewhile(lambda _: not deregistration.done(), count(1))
            return [index for index in indexes if is_accepted(partial(send_request, index))]

        keys = executor.submit(list_accepted, lambda key: table.insert(make_rows([key])))
        tag_indexes = list_accepted(
            lambda index: table.post("tags/create", {"tag": f"v{index}", "version": 1})
        )
        deregistration.result()
    assert read_keys(plain_table) == [0, *keys.result()]
    check_table_is_plain(plain_table, {f"v{index}": [0] for index in tag_indexes})


def test_tags_of_a_registered_table_keep_their_metadata(
    cluster: Cluster, table: RemoteTable
) -> None:
    plain_table = PlainTable(cluster, f"existing/{table.name}.lance")
    tags = plain_table.write(make_rows([1]), "create").tags
    for tag in ["kept", "moved", "deleted"]:
        create_plain_tag(tags, tag, 1)
        tags.replace_metadata(tag, {"model": tag})
    expected, original_objects = tags.list(), plain_table.list_objects()
    table.post("register", {"location": plain_table.uri})
    version = table.insert(make_rows([2]))
    table.post("tags/update", {"tag": "moved", "version": version})
    table.post("tags/delete", {"tag": "deleted"})
    table.post("deregister")

    actual = plain_table.open().tags.list()
    assert actual["kept"] == expected["kept"]
    assert actual["moved"]["metadata"] == {"model": "moved"}
    changed_keys = dict(original_objects.items() - plain_table.list_objects().items())
    assert {Path(key).name for key in changed_keys if "hint" not in key} == {
        "moved.json",
        "deleted.json",
    }
    check_table_is_plain(plain_table, {"kept": [1], "moved": [1, 2]})


def test_repeat_of_a_failed_deregistration_leaves_no_fence(private_cluster: Cluster) -> None:
    table = RemoteTable(private_cluster.api, "t").create(make_rows([1]))
    plain_table = find_plain_table(private_cluster, table)
    table.insert(make_rows([2]))
    fail_deregistration(private_cluster, table)
    table.post("deregister")
    assert read_keys(plain_table) == [1, 2]
    check_table_is_plain(plain_table, {})


def test_failed_deregistration_is_fenced_cleaned_up_and_not_trusted(
    cleaning_cluster: Cluster,
) -> None:
    table, plain_table = create_tagged_table(cleaning_cluster)
    table.insert(make_rows([3], schema=KEYED_SCHEMA))
    version = table.delete(keys=[1, 2])
    fail_deregistration(cleaning_cluster, table)

    with pytest.raises((OSError, ValueError), match="cannot be written"):
        plain_table.write(make_rows([9], schema=KEYED_SCHEMA), "append")
    plain_table.wait_for_version(table.upsert(make_rows([3], schema=KEYED_SCHEMA)))
    expected_keys = list_version_keys(plain_table, version + 1)
    expected_keys |= list_version_keys(plain_table, table.open_lance("golden").version)
    assert len(expected_keys) == 4
    wait_until(
        lambda: (
            {*plain_table.list_objects("data/"), *plain_table.list_objects("_versions/")}
            == expected_keys
        ),
        "only the manifests and the files of the last export and of the tagged version remain",
    )
    for key in plain_table.list_objects("_deletions/"):
        cleaning_cluster.connect_store().delete_object(Bucket="pennon", Key=key)
    table.post("deregister")
    assert read_keys(plain_table) == [3]
    check_table_is_plain(plain_table, {"golden": [1, 2]})


def test_drop_after_a_failed_deregistration_leaves_the_table_as_registered(
    cleaning_cluster: Cluster,
) -> None:
    plain_table = PlainTable(cleaning_cluster, "existing/t.lance")
    create_plain_tag(plain_table.write(make_rows([1]), "create").tags, "golden", 1)
    original_objects = plain_table.list_objects()
    table = RemoteTable(cleaning_cluster.api, "t")
    table.post("register", {"location": plain_table.uri})
    plain_table.wait_for_version(table.insert(make_rows([2])))
    table.insert(make_rows([3]))
    fail_deregistration(cleaning_cluster, table)
    table.post("drop")

    wait_until(
        lambda: plain_table.list_objects().keys() <= original_objects.keys(), "the table is deleted"
    )
    assert all(
        "hint" in key for key, _ in original_objects.items() - plain_table.list_objects().items()
    )
    assert read_keys(plain_table) == read_keys(plain_table, "golden") == [1]


@pytest.mark.parametrize("is_repeated_at_once", [True, False])
def test_crash_in_a_deregistration_loses_nothing_and_the_table_thaws(
    cleaning_cluster: Cluster, is_repeated_at_once: bool
) -> None:
    table, plain_table = create_tagged_table(cleaning_cluster)
    crashing_api, surviving_api = cleaning_cluster.get_node_apis()
    table.insert(make_rows([3], schema=KEYED_SCHEMA))
    plain_table.wait_for_version(table.delete(keys=[1, 2]))
    # The newest manifest sorts first.
    head_key, fence_e_tag = min(plain_table.list_objects("_versions/").items())
    cleaning_cluster.set_store_behavior(delete_error_rate=1)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(RemoteTable(crashing_api, "t").post, "deregister")
        wait_until(
            lambda: plain_table.list_objects()[head_key] != fence_e_tag, "the head is rewritten"
        )
        os.kill(cleaning_cluster.get_nodes("cache")[0]["pid"], signal.SIGKILL)
    cleaning_cluster.set_store_behavior(delete_error_rate=0)

    table, expected_keys = RemoteTable(surviving_api, "t"), [3]
    with pytest.raises(ApiError, match="being deregistered"):
        table.post("tags/delete", {"tag": "golden"})
    assert scan_keys(table) == expected_keys
    with pytest.raises((OSError, ValueError), match="cannot be written"):
        plain_table.write(make_rows([9], schema=KEYED_SCHEMA), "append")
    if not is_repeated_at_once:
        rows = make_rows([4], schema=KEYED_SCHEMA)
        wait_until(lambda: is_accepted(lambda: table.insert(rows)), "the table thaws")
        expected_keys.append(4)
    table.post("deregister")
    assert read_keys(plain_table) == expected_keys
    check_table_is_plain(plain_table, {"golden": [1, 2]})


def test_delayed_deletions_remove_no_file_or_manifest(cleaning_cluster: Cluster) -> None:
    table, plain_table = create_tagged_table(cleaning_cluster)
    plain_table.wait_for_version(2)
    exported_keys = plain_table.list_objects().keys()
    version = plain_table.wait_for_version(table.delete(keys=[1, 2])).version
    plain_table.wait_for_version(table.insert(make_rows([3], schema=KEYED_SCHEMA)))
    wait_for_manifest_deletion(plain_table, version)
    deleted_keys = exported_keys - plain_table.list_objects().keys()
    # The manifest of a tagged version stays, and with it the files that it names.
    assert read_keys(plain_table, 2) == [1, 2]
    table.open_lance("golden").restore()
    table.post("deregister")

    for key in deleted_keys:
        cleaning_cluster.connect_store().delete_object(Bucket="pennon", Key=key)
    assert read_keys(plain_table) == [1, 2]
    check_table_is_plain(plain_table, {"golden": [1, 2]})


def test_tag_keeps_its_deletion_file_after_a_second_registration(cleaning_cluster: Cluster) -> None:
    table, plain_table = create_tagged_table(cleaning_cluster)
    table.post("deregister")
    table.post("register", {"location": plain_table.uri})
    run_command(cleaning_cluster, "retention", "t", "1")
    version = table.insert(make_rows([3], schema=KEYED_SCHEMA))
    plain_table.wait_for_version(version)
    plain_table.wait_for_version(table.delete(keys=[1]))
    wait_for_manifest_deletion(plain_table, version)

    assert read_keys(plain_table, "golden") == [1, 2]
    table.post("deregister")
    check_table_is_plain(plain_table, {"golden": [1, 2]})


def register_tagged_table(cluster: Cluster) -> tuple[RemoteTable, PlainTable]:
    """The bucket has the tag `golden`, with the key 1."""
    plain_table = PlainTable(cluster, "existing/t.lance")
    create_plain_tag(plain_table.write(make_rows([1]), "create").tags, "golden", 1)
    table = RemoteTable(cluster.api, "t")
    table.post("register", {"location": plain_table.uri})
    return table, plain_table


def delay_tag_request(proxy: StoreProxy, table: RemoteTable) -> Callable[[], object]:
    """Fails a deregistration at its change of `golden`, and returns what sends that request."""
    indexes = count()  # The first request only marks the tag file.
    proxy.is_delayed = lambda method, target: (
        method != "GET" and b"golden.json" in target and next(indexes) == 1
    )
    with pytest.raises(ApiError, match="Internal"):
        table.post("deregister")
    assert proxy.send_delayed
    return proxy.send_delayed


def test_late_put_of_a_failed_deregistration_moves_no_tag(tmp_path: Path) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/update", {"tag": "golden", "version": table.insert(make_rows([2]))})
        send_put = delay_tag_request(proxy, table)
        table.post("tags/update", {"tag": "golden", "version": table.insert(make_rows([3]))})
        table.post("deregister")
        send_put()
        check_table_is_plain(plain_table, {"golden": [1, 2, 3]})


def test_late_delete_of_a_failed_deregistration_removes_no_tag(tmp_path: Path) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/delete", {"tag": "golden"})
        send_delete = delay_tag_request(proxy, table)
        table.post("tags/create", {"tag": "golden", "version": table.insert(make_rows([2]))})
        table.post("deregister")
        send_delete()
        check_table_is_plain(plain_table, {"golden": [1, 2]})


def test_late_unconditional_delete_of_a_failed_deregistration_removes_no_tag(
    tmp_path: Path,
) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy), ThreadPoolExecutor(1) as executor:
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/delete", {"tag": "golden"})
        delay_tag_request(proxy, table)
        table.post("tags/create", {"tag": "golden", "version": table.insert(make_rows([2]))})
        deregistration = executor.submit(table.post, "deregister")
        # The request arrives after the call, or else with the longest delay that Pennon allows for.
        wait([deregistration], timeout=25)
        key = f"{plain_table.location}/_refs/tags/golden.json"
        cluster.connect_store().delete_object(Bucket="pennon", Key=key)
        deregistration.result()
        check_table_is_plain(plain_table, {"golden": [1, 2]})


@pytest.mark.parametrize("is_deleted_by_lance", [False, True])
def test_late_creation_of_a_failed_deregistration_restores_no_tag(
    tmp_path: Path, is_deleted_by_lance: bool
) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = create_tagged_table(cluster)
        proxy.is_delayed = lambda method, target: (
            (method == "PUT" and b"golden.json{" in target)
            or (method == "POST" and b"golden.json?uploadId" in target)
        )
        proxy.is_refused = lambda method, target: method == "DELETE"
        with pytest.raises(ApiError, match="Internal"):
            table.post("deregister")
        assert proxy.send_delayed
        if not is_deleted_by_lance:
            table.post("tags/delete", {"tag": "golden"})
        proxy.is_refused = lambda method, target: False
        table.post("deregister")
        if is_deleted_by_lance:
            plain_table.open().tags.delete("golden")
        proxy.send_delayed()
        check_table_is_plain(plain_table, {})


def test_store_refuses_a_late_delete_whatever_its_condition(tmp_path: Path) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/delete", {"tag": "golden"})
        send_delete = delay_tag_request(proxy, table)
        time.sleep(25)
        # The file has not changed, so `If-Match` holds, as it always does on MinIO.
        assert send_delete()[0] == 403
        assert list(plain_table.open().tags.list()) == ["golden"]


def test_late_delete_is_conditional_on_the_contents_that_were_read(tmp_path: Path) -> None:
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/delete", {"tag": "golden"})
        send_delete = delay_tag_request(proxy, table)
        store, key = cluster.connect_store(), f"{plain_table.location}/_refs/tags/golden.json"
        store.put_object(Bucket="pennon", Key=key, Body=b"replaced")
        assert send_delete()[0] == 412
        assert store.get_object(Bucket="pennon", Key=key)["Body"].read() == b"replaced"
