"""Creates many small tables, and measures idle nodes and the restart of a cache node.

It starts its own `pennon dev`, which gets the arguments that this program does not know. It exits
with 0 only if the creates, the idle CPU and the restart from a warm disk meet their targets.
"""

import argparse
import asyncio
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster, start_cluster
from node_process import Node, read_metric, start_node, stop_node

ROW_COUNT = 16
PROCESS_COUNT = 4
MIN_CREATES_PER_S = 3000
MAX_IDLE_CORES = 0.1
MAX_RESTART_S = 5
IDLE_S = 20
SAMPLED_TABLE_COUNT = 1000


def create_tables(url: str, api_key: str, indexes: range, concurrency: int) -> None:
    async def run_workers() -> None:
        database, remaining_indexes = await pennon.connect_async(url, api_key), iter(indexes)

        async def run_worker() -> None:
            for index in remaining_indexes:
                rows = pa.table({"id": np.arange(ROW_COUNT), "value": np.full(ROW_COUNT, index)})
                await database.create_table(f"t{index}", rows, primary_key="id")

        await asyncio.gather(*(run_worker() for _ in range(concurrency)))

    asyncio.run(run_workers())


def read_cpu_s(nodes: list[Node]) -> np.ndarray:
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(") ")[2] for node in nodes]
    tick_counts = [sum(map(int, text.split()[11:13])) for text in stats]
    return np.array(tick_counts) / os.sysconf("SC_CLK_TCK")


def read_anonymous_mb(node: Node) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) // 1000


def fetch_samples(cluster: Cluster, table_count: int) -> None:
    """Prints the latency of the first `get` on random tables."""
    database, durations_ms = pennon.connect(cluster.url, cluster.api_key), []
    for index in random.sample(range(table_count), min(table_count, SAMPLED_TABLE_COUNT)):
        table = database.open_table(f"t{index}")
        started_at = time.perf_counter()
        rows = table.get([3])
        durations_ms.append(1000 * (time.perf_counter() - started_at))
        assert rows["value"].to_pylist() == [index]
    p50_ms, p99_ms = np.percentile(durations_ms, [50, 99])
    print(f"  first get of a table: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms")


def restart_node(cluster: Cluster, node: Node, table_count: int, is_empty: bool) -> float:
    """Starts a stopped node, and kills it after the measurement."""
    if is_empty:
        shutil.rmtree(node["data_dir"])
    started_at = time.monotonic()
    with start_node(node) as new_node:
        duration_s, (cpu_s,) = time.monotonic() - started_at, read_cpu_s([new_node])
        print(
            f"restart with {'an empty' if is_empty else 'a warm'} disk: {duration_s:.1f} s",
            f"and {cpu_s:.1f} CPU-s, with {read_anonymous_mb(new_node)} MB,",
            f"{read_metric(new_node, 'pennon_warmed_bytes_total') / 1e6:.1f} MB copied",
        )
        fetch_samples(cluster, table_count)
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--table-count", type=int, default=100_000)
    parser.add_argument("--concurrency", type=int, default=1536, help="creates in flight")
    parser.add_argument("--settling-s", type=float, default=150, help="before the idle period")
    options, dev_arguments = parser.parse_known_args()
    # Each of two nodes holds every table.
    defaults = {"--cache-nodes": "2", "--memory-bytes": "1GiB", "--disk-bytes": "2GiB"}
    dev_arguments += [
        it for pair in defaults.items() if pair[0] not in dev_arguments for it in pair
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *dev_arguments) as cluster,
    ):
        nodes = cluster.get_nodes("catalog") + cluster.get_nodes("cache")
        print("nodes:", *(f"{node['role']}-{node['id']}" for node in nodes))
        with ProcessPoolExecutor(PROCESS_COUNT, get_context("spawn")) as pool:
            started_at, cpu_s = time.monotonic(), read_cpu_s(nodes)
            for future in [
                pool.submit(
                    create_tables,
                    cluster.url,
                    cluster.api_key,
                    range(first_index, options.table_count, PROCESS_COUNT),
                    options.concurrency // PROCESS_COUNT,
                )
                for first_index in range(PROCESS_COUNT)
            ]:
                future.result()
            creates_per_s = options.table_count / (time.monotonic() - started_at)
        cpu_us = ((read_cpu_s(nodes) - cpu_s) * 1e6 / options.table_count).round()
        print(f"{creates_per_s:.0f} creates/s; CPU µs for each: {cpu_us}", flush=True)

        time.sleep(options.settling_s)
        cpu_s = read_cpu_s(nodes)
        time.sleep(IDLE_S)
        idle_cores = (read_cpu_s(nodes) - cpu_s) / IDLE_S
        print(f"idle cores: {idle_cores.round(3)}; MB: {[read_anonymous_mb(it) for it in nodes]}")
        fetch_samples(cluster, options.table_count)
        stop_node(nodes[-1], signal.SIGKILL)
        restart_s = restart_node(cluster, nodes[-1], options.table_count, is_empty=False)
        restart_node(cluster, nodes[-1], options.table_count, is_empty=True)
    is_fast = creates_per_s >= MIN_CREATES_PER_S and restart_s <= MAX_RESTART_S
    sys.exit(0 if is_fast and idle_cores.max() < MAX_IDLE_CORES else 1)


if __name__ == "__main__":
    main()
