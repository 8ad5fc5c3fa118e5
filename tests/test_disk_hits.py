"""Fetches from a node whose rows are on its disk and not in its RAM."""

from pathlib import Path

import numpy as np
import pyarrow as pa
from cluster import start_cluster, wait_until
from node_process import read_metric, start_node, stop_node

import pennon

ROW_COUNT = 2000


def make_rows(ids: list[int]) -> pa.Table:
    """The texts take from 0 to 12 KB, so rows span up to four disk pages."""
    texts = [f"{row_id:06}" * (row_id * 7 % 2000) for row_id in ids]
    return pa.table({"id": pa.array(ids, pa.int64()), "text": texts, "value": np.negative(ids)})


def test_restarted_node_answers_from_its_disk(tmp_path: Path) -> None:
    arguments = [
        *("--memory-bytes", "256MiB", "--disk-bytes", "256MiB"),
        *("--catalog-nodes", "1", "--cache-nodes", "1", "--store-set", "behavior.latency_ms=[0,0]"),
    ]
    with start_cluster(tmp_path, *arguments) as cluster:
        database = pennon.connect(cluster.url, cluster.api_key)
        database.create_table("t", make_rows([0]), primary_key="id").append(
            make_rows(list(range(1, ROW_COUNT)))
        )
        stopped_node = cluster.get_nodes("cache")[0]
        stop_node(stopped_node)
        with start_node(stopped_node) as node:
            table = pennon.connect(cluster.url, cluster.api_key).open_table("t")
            random = np.random.default_rng(1)
            # The last two sizes exceed one frame of the transport, and the limit of a disk hit.
            for row_count in [1, 10, 30, 120, 600] * 10:
                ids = random.integers(1, ROW_COUNT - 1, row_count).tolist()
                ids += [ids[0], ids[0] + 1]
                columns = random.permutation(["id", "text", "value"])[: 1 + ids[0] % 3].tolist()
                rows = table.get([ROW_COUNT, *ids], columns=columns).select(columns).drop_null()
                assert rows.to_pydict() == make_rows(ids).select(columns).to_pydict()
            assert read_metric(node, "pennon_fetch_misses_total") == 0
            assert read_metric(node, "pennon_cache_disk_errors_total") == 0
            wait_until(
                lambda: read_metric(node, "pennon_cache_disk_reads_total") > 500,
                "the disk reads are reported",
            )
