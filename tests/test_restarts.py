"""Cache nodes that restart in turn, each once the previous one is ready."""

import os
import shutil
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from cluster import Cluster, run_command, start_cluster, wait_until
from node_process import Node, read_metric, start_node, stop_node

import pennon

ROW_COUNT = 40_000
TABLE_COUNT = 6


def sum_metric(nodes: list[Node], name: str) -> float:
    return sum(read_metric(node, name) for node in nodes)


def remove_node(cluster: Cluster, node_id: int) -> bool:
    with suppress(RuntimeError):
        run_command(cluster, "membership", "remove-cache-node", str(node_id))
        return True
    return False


def list_replicas(cluster: Cluster) -> list[int]:
    tables = run_command(cluster, "tables")
    return [node_id for table in tables for node_id in table["nodes"]]


@pytest.mark.parametrize(
    ("node_count", "disk_bytes", "is_lost"),
    [(3, "0", False), (3, "1GiB", False), (2, "1GiB", False), (2, "0", True), (3, "0", True)],
    ids=[
        "from peers",
        "from the disk",
        "from the disk of two nodes",
        "after its removal",
        "after its copies were replaced",
    ],
)
def test_rolling_restart_reads_nothing_from_the_store(
    tmp_path: Path, node_count: int, disk_bytes: str, is_lost: bool
) -> None:
    arguments = [
        *("--catalog-nodes", "1", "--cache-nodes", str(node_count), "--disk-bytes", disk_bytes),
        *("--catalog-set", f"replication_delay_s={1 if is_lost else 600}"),
    ]
    random = np.random.default_rng(0)
    values = pa.array([random.bytes(1000) for _ in range(ROW_COUNT)])
    rows = pa.table({"id": np.arange(ROW_COUNT), "value": values})
    with start_cluster(tmp_path, *arguments) as cluster, ExitStack() as restarted_nodes:
        database = pennon.connect(cluster.url, cluster.api_key)
        tables = [
            database.create_table(f"t{index}", rows, primary_key="id")
            for index in range(TABLE_COUNT)
        ]
        nodes = cluster.get_nodes("cache")
        for index, node in enumerate(nodes):
            stop_node(node)
            # A lost node stays listed for a table until that has two other copies.
            if is_lost and node_count == 2:
                wait_until(partial(remove_node, cluster, node["id"]), "the node is removed")
                wait_until(lambda: len(list_replicas(cluster)) == TABLE_COUNT, "one copy remains")
            if is_lost:
                wait_until(
                    lambda node=node: node["id"] not in list_replicas(cluster),
                    "the node has no table",
                )
            nodes[index] = restarted_nodes.enter_context(start_node(node))

        for table in tables:
            keys = list(range(0, ROW_COUNT, 97))
            assert table.get(keys)["value"].to_pylist() == values.take(keys).to_pylist()
        assert sum_metric(nodes, "pennon_row_extent_store_loads_total") == 0
        warmed_bytes = sum_metric(nodes, "pennon_warmed_bytes_total")
        if disk_bytes == "0":
            assert warmed_bytes >= 2 * TABLE_COUNT * values.nbytes * 0.9
        elif node_count > 2:
            assert warmed_bytes < values.nbytes
        else:
            # Both nodes hold every table, so the planner has nothing to move.
            assert warmed_bytes == 0


@pytest.mark.parametrize(
    ("row_id_step", "fetch_row_count", "metric_name"),
    [
        (20, 50, "pennon_cache_disk_live_bytes"),
        (1, 50, "pennon_cache_disk_live_bytes"),
        # Live bytes exclude the pages of a scan.
        (1, ROW_COUNT, "pennon_cache_disk_written_bytes_total"),
    ],
    ids=["sparse fetches", "small fetches", "scan"],
)
def test_rows_that_only_the_primary_loaded_reach_the_second_copy(
    tmp_path: Path, row_id_step: int, fetch_row_count: int, metric_name: str
) -> None:
    arguments = ["--catalog-nodes", "1", "--cache-nodes", "2", "--disk-bytes", "1GiB"]
    random = np.random.default_rng(0)
    values = pa.array([random.bytes(1000) for _ in range(ROW_COUNT)])
    with start_cluster(tmp_path, *arguments) as cluster, ExitStack() as restarted_nodes:
        database = pennon.connect(cluster.url, cluster.api_key)
        table = database.create_table("t", pa.table({"value": values}))
        for node in cluster.get_nodes("cache"):
            stop_node(node)
            shutil.rmtree(node["data_dir"])
        nodes = [
            restarted_nodes.enter_context(start_node(node)) for node in cluster.get_nodes("cache")
        ]
        # A slow restart changes the primary, and the first client would fetch from the second copy.
        table = pennon.connect(cluster.url, cluster.api_key).open_table("t")
        for row_ids in np.arange(0, ROW_COUNT, row_id_step).reshape(-1, fetch_row_count):
            assert table.take(row_ids)["value"].to_pylist() == values.take(row_ids).to_pylist()

        def is_complete(node: Node) -> bool:
            return read_metric(node, metric_name) >= values.nbytes

        wait_until(lambda: all(map(is_complete, nodes)), "both nodes have every row")
        # The client may hedge a scan, which then loads every row on the second copy.
        if fetch_row_count < ROW_COUNT:
            assert sum_metric(nodes, "pennon_warmed_bytes_total") > 0

        def count_store_loads(node: Node) -> float:
            return read_metric(node, "pennon_row_extent_store_loads_total")

        second_node, primary_node = sorted(nodes, key=count_store_loads)
        load_count = count_store_loads(second_node)
        stop_node(primary_node)
        assert table.take(np.arange(ROW_COUNT))["value"].to_pylist() == values.to_pylist()
        assert count_store_loads(second_node) == load_count


def test_node_that_returns_warms_the_rows_that_it_missed(tmp_path: Path) -> None:
    absence_s, arguments = 8, ["--catalog-nodes", "1", "--cache-nodes", "2"]
    random = np.random.default_rng(0)

    def make_rows(first_id: int) -> pa.Table:
        values = [random.bytes(1000) for _ in range(100)]
        return pa.table({"id": np.arange(100) + first_id, "value": values})

    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        tables = [
            database.create_table(f"t{index}", make_rows(0), primary_key="id")
            for index in range(20)
        ]
        nodes = cluster.get_nodes("cache")
        os.kill(nodes[1]["pid"], signal.SIGSTOP)
        try:
            time.sleep(absence_s)
            rows = make_rows(100)
            for table in tables:
                table.append(rows)
        finally:
            os.kill(nodes[1]["pid"], signal.SIGCONT)

        def has_warmed() -> bool:
            for table in tables:
                assert table.get(list(range(100, 200)))["value"].equals(rows["value"])
            warmed_bytes = read_metric(nodes[1], "pennon_warmed_bytes_total")
            return warmed_bytes >= len(tables) * 100_000

        wait_until(has_warmed, "the node has copied every missed row")
        wait_until(lambda: len(list_replicas(cluster)) == 2 * len(tables), "the node serves again")
        assert sum_metric(nodes, "pennon_fetch_misses_total") == 0
