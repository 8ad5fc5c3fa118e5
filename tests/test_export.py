"""The background export, which keeps the bucket readable by plain Lance."""

import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bucket import PlainTable, find_plain_table, scan_with_lineage
from cluster import ApiError, Cluster, RemoteTable, run_command, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, scan_keys, sort_rows

EXPORT_OFTEN = [
    "--cache-set=export_interval_s=1",
    "--cache-set=export_requests_per_s=1000",
    "--catalog-set=archive_interval_ms=500",
]


@pytest.fixture
def exporting_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with start_cluster(tmp_path, *EXPORT_OFTEN) as cluster:
        yield cluster


def test_plain_lance_reads_the_export_exactly_with_pennon_stopped(
    exporting_cluster: Cluster,
) -> None:
    table = RemoteTable(exporting_cluster.api, "t").create(
        make_rows(range(50), schema=KEYED_SCHEMA)
    )
    # The lease keeps the small files in their shared objects.
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    table.open_lance().create_scalar_index("id", "BTREE")
    table.open_lance().delete("id = 1")
    for key in range(50, 55):
        table.insert(make_rows([key]))
    table.upsert(make_rows([2, 52, 60], revision=1))
    version = table.delete(keys=[3, 53])
    expected = scan_with_lineage(table.open_lance(version))
    plain_table = find_plain_table(exporting_cluster, table)
    plain_table.wait_for_version(version)

    for node in exporting_cluster.get_nodes("cache") + exporting_cluster.get_nodes("catalog"):
        os.kill(node["pid"], signal.SIGKILL)
    dataset = plain_table.open()
    dataset.validate()
    assert dataset.version == version
    assert scan_with_lineage(dataset) == expected
    assert "ScalarIndexQuery" in dataset.scanner(filter="id = 2").explain_plan()
    assert dataset.to_table(filter="id = 2").to_pylist() == make_rows([2], revision=1).to_pylist()


def test_export_does_not_read_small_files_whose_rows_are_cached(exporting_cluster: Cluster) -> None:
    table = RemoteTable(exporting_cluster.api, "t").create(make_rows([0]))
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 300})
    reads = 'pennon_store_requests_total{kind="read"}'
    first_read_count = exporting_cluster.sum_metric(reads)
    with ThreadPoolExecutor(16) as pool:
        version = max(pool.map(lambda key: table.insert(make_rows([key])), range(1, 200)))
    dataset = find_plain_table(exporting_cluster, table).wait_for_version(version)
    assert sort_rows(dataset.to_table()) == sort_rows(make_rows(range(200)))
    assert exporting_cluster.sum_metric(reads) - first_read_count < 100


def test_writer_on_the_bucket_cannot_commit_on_an_export(exporting_cluster: Cluster) -> None:
    table = RemoteTable(exporting_cluster.api, "t").create(make_rows([1]))
    plain_table = find_plain_table(exporting_cluster, table)
    dataset = plain_table.wait_for_version(1)
    for write in [
        lambda: plain_table.write(make_rows([2]), "append"),
        lambda: plain_table.write(make_rows([2]), "overwrite"),
        lambda: dataset.delete("id = 1"),
    ]:
        with pytest.raises((OSError, ValueError, NotImplementedError), match="cannot be written"):
            write()
    assert plain_table.open().version == 1
    version = table.insert(make_rows([3]))
    assert sort_rows(plain_table.wait_for_version(version).to_table()) == sort_rows(
        make_rows([1, 3])
    )


def test_fork_is_reported_and_not_hidden(exporting_cluster: Cluster, tmp_path: Path) -> None:
    plain_table = PlainTable(exporting_cluster, "existing/t.lance")
    plain_table.write(make_rows([1]), "create")
    table = RemoteTable(exporting_cluster.api, "t")
    table.post("register", {"location": plain_table.uri})
    # As a Lance release that ignores the fence's flag would.
    fence_key = f"{plain_table.location}/_versions/{2**64 - 1 - 2}.manifest"
    exporting_cluster.connect_store().delete_object(Bucket="pennon", Key=fence_key)
    plain_table.write(make_rows([]), "append")
    plain_table.write(make_rows([2]), "append")
    table.insert(make_rows([3]))
    table.insert(make_rows([4]))

    def is_fork_logged() -> bool:
        return any("is forked" in log.read_text() for log in tmp_path.rglob("*.log"))

    wait_until(is_fork_logged, "a node logs the fork")
    with pytest.raises(ApiError, match="committed version 3 straight to the bucket"):
        table.post("deregister")
    assert sort_rows(plain_table.open().to_table()) == sort_rows(make_rows([1, 2]))
    assert scan_keys(table) == [1, 3, 4]


def test_cleanup_keeps_the_exported_version_until_the_next_export(tmp_path: Path) -> None:
    clean_up_soon = [
        *EXPORT_OFTEN,
        "--catalog-set=default_retention_s=1",
        "--catalog-set=transaction_lifetime_s=4",
        "--catalog-set=cleanup_interval_ms=200",
    ]

    def list_keys(cluster: Cluster, prefix: str) -> set[str]:
        bucket = cluster.ready["store"]["bucket"]
        page = cluster.connect_store().list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/")
        return {entry["Key"] for entry in page.get("Contents", [])}

    with start_cluster(tmp_path, *clean_up_soon) as cluster:
        table = RemoteTable(cluster.api, "t").create(make_rows(range(100), schema=KEYED_SCHEMA))
        table.write_lance(make_rows(range(100, 200)), "append")
        plain_table = find_plain_table(cluster, table)
        version = table.delete(keys=[1])
        wait_until(
            lambda: run_command(cluster, "tables")[0]["exported_version"] == version,
            "the catalog records the export",
        )
        # A stop before the end of that export would leave its lease, which lasts 15 minutes.
        metric_name = "pennon_export_store_requests_total"
        request_count = cluster.sum_metric(metric_name)
        wait_until(lambda: cluster.sum_metric(metric_name) > request_count, "the export ends")
        location = plain_table.location

    with start_cluster(tmp_path, *clean_up_soon, "--cache-set=export_requests_per_s=0") as cluster:
        table, plain_table = RemoteTable(cluster.api, "t"), PlainTable(cluster, location)
        exported_version = plain_table.open().version
        [fragment] = table.write_lance(make_rows([300]), "overwrite").get_fragments()
        unpinned_key = f"{location}/data/{fragment.data_files()[0].path}"
        version = table.write_lance(make_rows([400]), "overwrite").version
        wait_until(lambda: unpinned_key not in list_keys(cluster, location), "cleanup has run")
        dataset = plain_table.open()
        assert dataset.version == exported_version
        assert sort_rows(dataset.to_table()) == sort_rows(make_rows([0, *range(2, 200)]))

    with start_cluster(tmp_path, *clean_up_soon) as cluster:
        plain_table = PlainTable(cluster, location)
        plain_table.wait_for_version(version)
        wait_until(lambda: len(list_keys(cluster, location)) == 2, "one manifest and file remain")
        assert plain_table.open().to_table().to_pylist() == make_rows([400]).to_pylist()
