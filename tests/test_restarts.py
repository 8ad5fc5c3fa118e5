"""Cache nodes that restart in turn, each once the previous one is ready."""

from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from cluster import start_cluster, wait_until
from node_process import Node, read_metric, start_node, stop_node

import pennon

ROW_COUNT = 40_000
TABLE_COUNT = 6


def sum_metric(nodes: list[Node], name: str) -> float:
    return sum(read_metric(node, name) for node in nodes)


@pytest.mark.parametrize(
    ("node_count", "disk_bytes", "is_lost"),
    [(3, "0", False), (3, "1GiB", False), (2, "0", True)],
    ids=["from peers", "from the disk", "after its tables were taken away"],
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
            if is_lost:
                wait_until(
                    lambda: all(len(table.describe().placement[0]) == 1 for table in tables),
                    "every table has one replica",
                )
            nodes[index] = restarted_nodes.enter_context(start_node(node))

        for table in tables:
            keys = list(range(0, ROW_COUNT, 97))
            assert table.get(keys)["value"].to_pylist() == values.take(keys).to_pylist()
        assert sum_metric(nodes, "pennon_row_extent_store_loads_total") == 0
        warmed_bytes = sum_metric(nodes, "pennon_warmed_bytes_total")
        if disk_bytes == "0":
            assert warmed_bytes >= 2 * TABLE_COUNT * values.nbytes * 0.9
        else:
            assert warmed_bytes < values.nbytes
