"""The fence against writers on the bucket, and the isolation of one table's export."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from bucket import PlainTable, create_plain_tag, find_plain_table
from cluster import ApiError, Cluster, RemoteTable, run_command, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, scan_keys
from test_cleanup import SETTINGS as CLEANUP_SETTINGS
from test_cleanup import list_paths, wait_for_cleanup
from test_export import EXPORT_OFTEN


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Never exports in the background, so only the fence can refuse a writer."""
    directory = tmp_path_factory.mktemp("fence")
    with start_cluster(directory, "--cache-set=export_requests_per_s=0") as running_cluster:
        yield running_cluster


@pytest.fixture
def cleaning_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with start_cluster(tmp_path, "--cache-nodes=1", *CLEANUP_SETTINGS) as running_cluster:
        yield running_cluster


def list_objects(cluster: Cluster, plain_table: PlainTable) -> dict[str, str]:
    page = cluster.connect_store().list_objects_v2(Bucket="pennon", Prefix=plain_table.location)
    return {entry["Key"]: entry["ETag"] for entry in page.get("Contents", [])}


def check_writes_are_refused(plain_table: PlainTable) -> None:
    for mode in ["create", "append", "overwrite"]:
        with pytest.raises((OSError, ValueError), match=r"cannot be written|already exists"):
            plain_table.write(make_rows([9]), mode)


def test_declared_table_is_fenced_until_it_is_deregistered(
    cluster: Cluster, table: RemoteTable
) -> None:
    table.post("declare")
    plain_table = find_plain_table(cluster, table)
    for mode in ["create", "append", "overwrite"]:
        for has_v2_names in [True, False]:
            with pytest.raises((OSError, ValueError), match="cannot be read"):
                plain_table.write(make_rows([9]), mode, enable_v2_manifest_paths=has_v2_names)
    assert not plain_table.list_objects("data/")
    table.post("deregister")
    assert plain_table.write(make_rows([2]), "create").version == 1


@pytest.mark.parametrize("client", ["rest", "pylance"])
def test_created_table_is_fenced_and_has_its_rows_at_version_1(
    cluster: Cluster, table: RemoteTable, client: str
) -> None:
    if client == "rest":
        table.create(make_rows([1]))
    else:
        table.write_lance(make_rows([1]), "create")
    plain_table = find_plain_table(cluster, table)
    check_writes_are_refused(plain_table)
    assert plain_table.open().to_table() == make_rows([1])
    assert [version["version"] for version in table.open_lance().versions()] == [1]
    assert scan_keys(table) == [1]
    table.post("deregister")
    assert [version["version"] for version in plain_table.open().versions()] == [1]
    assert plain_table.write(make_rows([2]), "append").count_rows() == 2


@pytest.mark.parametrize("has_v2_names", [True, False])
def test_registered_table_is_fenced_against_new_and_open_handles(
    cluster: Cluster, table: RemoteTable, has_v2_names: bool
) -> None:
    plain_table = PlainTable(cluster, f"existing/{table.name}.lance")
    dataset = plain_table.write(make_rows([1, 2]), "create", enable_v2_manifest_paths=has_v2_names)
    dataset.create_scalar_index("id", "BTREE")
    table.post("register", {"location": plain_table.uri})
    check_writes_are_refused(plain_table)
    with pytest.raises((OSError, ValueError, NotImplementedError), match="cannot be written"):
        dataset.delete("id = 1")
    fenced = plain_table.open()
    fenced.validate()
    assert fenced.version == table.get_version() == dataset.version + 1
    assert fenced.to_table(filter="id = 2") == make_rows([2])
    table.post("deregister")
    assert plain_table.write(make_rows([3]), "append").count_rows() == 3


def test_failed_registration_leaves_the_directory_as_it_was(
    cluster: Cluster, table: RemoteTable
) -> None:
    table.create(make_rows([1]))
    plain_table = PlainTable(cluster, f"existing/{table.name}.lance")
    plain_table.write(make_rows([1], schema=KEYED_SCHEMA), "create")
    objects = list_objects(cluster, plain_table)
    for name, cause in [(table.name, "AlreadyExists"), ("absent$t", "NamespaceNotFound")]:
        with pytest.raises(ApiError, match=cause):
            RemoteTable(cluster.api, name).post("register", {"location": plain_table.uri})
        assert list_objects(cluster, plain_table) == objects
    plain_table.write(make_rows([2], schema=KEYED_SCHEMA), "append")

    RemoteTable(cluster.api, f"{table.name}a").post("register", {"location": plain_table.uri})
    objects = list_objects(cluster, plain_table)
    with pytest.raises(ApiError, match="overlaps"):
        RemoteTable(cluster.api, f"{table.name}b").post("register", {"location": plain_table.uri})
    assert list_objects(cluster, plain_table) == objects


def test_foreign_objects_and_a_failing_table_stop_no_other_export(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-nodes=1", *EXPORT_OFTEN) as cluster:
        failing, healthy = (RemoteTable(cluster.api, name).create(make_rows([1])) for name in "ab")
        failing_location = find_plain_table(cluster, failing).location
        plain_table, store = find_plain_table(cluster, healthy), cluster.connect_store()
        for key in [
            f"{failing_location}/_versions/7.manifest",
            *(f"{plain_table.location}/{name}" for name in ["", "_versions/", "_refs/tags/"]),
        ]:
            store.put_object(Bucket="pennon", Key=key, Body=b"")

        def list_failures() -> list[dict[str, object]]:
            return list(run_command(cluster, "status")["job_failures"])

        [failure] = wait_until(list_failures, "the status shows the failure")
        assert (failure["job"], failure["table"]) == ("export", "a")
        assert "version 7" in str(failure["message"])
        assert cluster.sum_metric('pennon_job_failures_total{job="export"}') > 0
        assert plain_table.wait_for_version(healthy.insert(make_rows([2]))).count_rows() == 2
        healthy.post("deregister")

        store.delete_object(Bucket="pennon", Key=f"{failing_location}/_versions/7.manifest")
        find_plain_table(cluster, failing).wait_for_version(failing.insert(make_rows([2])))
        wait_until(lambda: not list_failures(), "the status shows no failure")


def register_tagged_table(cluster: Cluster, name: str) -> tuple[RemoteTable, PlainTable]:
    """Version 1 has no rows and the tag `registered`, which is then deleted through Pennon."""
    table, plain_table = RemoteTable(cluster.api, name), PlainTable(cluster, f"old/{name}.lance")
    create_plain_tag(plain_table.write(KEYED_SCHEMA.empty_table(), "create").tags, "registered", 1)
    plain_table.write(make_rows([1, 2], schema=KEYED_SCHEMA), "append")
    table.post("register", {"location": plain_table.uri})
    table.post("tags/delete", {"tag": "registered"})
    return table, plain_table


def expire_registered_rows(cluster: Cluster, table: RemoteTable) -> None:
    run_command(cluster, "retention", table.name, "0")
    table.delete(keys=[1, 2])


def wait_for_data_deletion(cluster: Cluster, plain_table: PlainTable) -> None:
    wait_until(
        lambda: not list_paths(cluster, f"{plain_table.location}/data"), "the data file is deleted"
    )


@pytest.mark.parametrize("ref_kind", ["new tag", "moved tag", "branch"])
def test_direct_tag_or_branch_is_a_fork_that_stops_cleanup(
    cleaning_cluster: Cluster, ref_kind: str
) -> None:
    cluster = cleaning_cluster
    table, plain_table = register_tagged_table(cluster, "forked")
    ref_name, dataset = "registered" if ref_kind == "moved tag" else "direct", plain_table.open()
    if ref_kind == "branch":
        dataset.create_branch(ref_name, 2)
    else:
        (dataset.tags.create if ref_kind == "new tag" else dataset.tags.update)(ref_name, 2)
    expire_registered_rows(cluster, table)
    # Its file expires later, and the tag file from before its registration is no fork.
    control_table, control_plain_table = register_tagged_table(cluster, "control")
    expire_registered_rows(cluster, control_table)
    wait_for_data_deletion(cluster, control_plain_table)
    wait_for_cleanup(cluster)

    ref = (ref_name, None) if ref_kind == "branch" else ref_name
    assert plain_table.open().checkout_version(ref).to_table()["id"].to_pylist() == [1, 2]
    wait_until(lambda: cluster.sum_metric("pennon_forked_tables") == 1, "the fork is reported")
    with pytest.raises(ApiError, match=rf"forked: .*/{ref_name}\.json"):
        table.post("deregister")

    if ref_kind == "branch":
        with pytest.raises(OSError, match="Pennon manages this table"):
            dataset.branches.delete(ref_name)
        key = f"{plain_table.location}/_refs/branches/{ref_name}.json"
        assert key in plain_table.list_objects("_refs/branches/")
        cluster.connect_store().delete_object(Bucket="pennon", Key=key)
    else:
        dataset.tags.delete(ref_name)
    wait_for_data_deletion(cluster, plain_table)
    table.post("deregister")


def test_drop_keeps_the_files_of_a_direct_tag(cleaning_cluster: Cluster) -> None:
    table = RemoteTable(cleaning_cluster.api, "t").create(make_rows([1]))
    plain_table = find_plain_table(cleaning_cluster, table)
    create_plain_tag(plain_table.open().tags, "direct", 1)
    table.post("drop")
    # The first may be deleted in the same round as the table.
    wait_for_cleanup(cleaning_cluster)
    wait_for_cleanup(cleaning_cluster)
    assert plain_table.open("direct").to_table() == make_rows([1])
