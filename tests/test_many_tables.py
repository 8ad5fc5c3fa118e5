"""Cache nodes that keep their small tables open only while they are used."""

import os
import shutil
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import lance
import pyarrow as pa
import pytest
from cluster import Cluster, RemoteTable, start_cluster, wait_until
from node_process import Node, read_metric, start_node, stop_node

import pennon

TABLE_COUNT = 24
KEYS = list(range(20))


def build_rows(keys: list[int], value: int) -> pa.Table:
    return pa.table({"id": keys, "value": [value] * len(keys)})


def wait_until_closed(nodes: list[Node], open_count: int = 0) -> None:
    def is_closed(node: Node) -> bool:
        small_count = read_metric(node, "pennon_small_tables")
        counts = (small_count, read_metric(node, "pennon_open_tables"))
        return counts == (TABLE_COUNT - open_count, open_count)

    wait_until(lambda: all(map(is_closed, nodes)), "the small tables are closed")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    arguments = [
        *("--catalog-nodes", "1", "--cache-nodes", "2", "--disk-bytes", "1GiB"),
        *("--cache-set", "max_idle_table_count=0", "--cache-set", "export_requests_per_s=200"),
        *("--catalog-set", "archive_interval_ms=500"),
    ]
    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        for index in range(TABLE_COUNT):
            database.create_table(f"t{index}", build_rows(KEYS, index), primary_key="id")
        wait_until_closed(cluster.get_nodes("cache"))
        yield cluster


def test_closed_tables_keep_two_current_copies_through_empty_restarts(cluster: Cluster) -> None:
    database, nodes = pennon.connect(cluster.url, cluster.api_key), cluster.get_nodes("cache")
    tables = [database.open_table(f"t{index}") for index in range(TABLE_COUNT)]
    for index, table in enumerate(tables):
        table.upsert(build_rows(KEYS[:5], -index))
    wait_until_closed(nodes)
    with ExitStack() as restarted_nodes:
        for index, node in enumerate(nodes):
            stop_node(node, signal.SIGKILL)
            shutil.rmtree(node["data_dir"])
            nodes[index] = restarted_nodes.enter_context(start_node(node))
            assert read_metric(nodes[index], "pennon_warmed_bytes_total") > 0
        for index, table in enumerate(tables):
            assert table.get(KEYS)["value"].to_pylist() == [-index] * 5 + [index] * 15


def test_closed_table_is_read_from_the_cache(cluster: Cluster) -> None:
    database = pennon.connect(cluster.url, cluster.api_key)
    for index in range(TABLE_COUNT):
        assert database.open_table(f"t{index}").get(KEYS)["value"].to_pylist() == [index] * 20
    assert cluster.sum_metric("pennon_row_extent_store_loads_total") == 0
    assert cluster.sum_metric("pennon_forwarded_fetches_total") == 0


@pytest.mark.parametrize("waits_for_closing", [False, True])
def test_closed_tables_answer_pinned_fetches_without_the_catalog(
    cluster: Cluster, waits_for_closing: bool
) -> None:
    database, nodes = pennon.connect(cluster.url, cluster.api_key), cluster.get_nodes("cache")
    tables = [database.open_table(f"t{index}") for index in range(TABLE_COUNT)]
    old_snapshots = [table.snapshot() for table in tables]
    wait_until_closed(nodes)
    # Only a table's primary opens it for a commit, and half of the primaries are lost below.
    for index, table in enumerate(tables):
        table.upsert(build_rows(KEYS[:5], -index))
    new_snapshots = [table.snapshot() for table in tables]
    if waits_for_closing:
        wait_until_closed(nodes)
    for node in [*cluster.get_nodes("catalog"), nodes[0]]:
        stop_node(node, signal.SIGKILL)
    for index, (old, new) in enumerate(zip(old_snapshots, new_snapshots, strict=True)):
        assert new.get(KEYS)["value"].to_pylist() == [-index] * 5 + [index] * 15
        assert old.get(KEYS)["value"].to_pylist() == [index] * 20
    # Otherwise the survivor may have all tables open, as when it has answered every `snapshot()`.
    if waits_for_closing:
        assert read_metric(nodes[1], "pennon_unpacked_table_fetches_total") > 0
    assert read_metric(nodes[1], "pennon_row_extent_store_loads_total") == 0


def test_node_finds_the_commits_that_it_missed_without_a_session(cluster: Cluster) -> None:
    database, nodes = pennon.connect(cluster.url, cluster.api_key), cluster.get_nodes("cache")
    tables = [database.open_table(f"t{index}") for index in range(TABLE_COUNT)]
    catalog = cluster.get_leader()
    os.kill(nodes[1]["pid"], signal.SIGSTOP)
    try:
        stop_node(catalog)
        with start_node(catalog):
            for index, table in enumerate(tables):
                table.upsert(build_rows(KEYS[:5], -index))
            os.kill(nodes[1]["pid"], signal.SIGCONT)
            wait_until(
                lambda: read_metric(nodes[1], "pennon_missed_table_changes_total") >= TABLE_COUNT,
                "the node has listed the changed tables",
            )
    finally:
        os.kill(nodes[1]["pid"], signal.SIGCONT)


def test_commit_to_a_closed_table_is_exported(cluster: Cluster) -> None:
    for index, api in enumerate(cluster.get_node_apis() * 2):
        RemoteTable(api, f"t{index}").write_lance(build_rows([100], 1), "append")
    for index in range(4):
        uri = cluster.get_store_uri(
            f"tables/{RemoteTable(cluster.api, f't{index}').get_id()}.lance"
        )

        def count_exported_rows(uri: str = uri) -> int:
            return lance.dataset(uri, storage_options=cluster.get_store_options()).count_rows()

        wait_until(lambda: count_exported_rows() == len(KEYS) + 1, "the commit is exported")


def test_table_that_outgrows_the_limit_stays_open(cluster: Cluster) -> None:
    table = pennon.connect(cluster.url, cluster.api_key).open_table("t0")
    table.append(build_rows(list(range(100, 10_000)), 7))
    wait_until_closed(cluster.get_nodes("cache"), open_count=1)
    assert table.get([0, 9_999])["value"].to_pylist() == [0, 7]
