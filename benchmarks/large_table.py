"""Measures one table of 16-byte rows that is larger than a node, through a node's loss.

It starts its own `pennon dev` with three voters and six cache nodes in three zones, and prints one
line for each phase. Fetches read 10 uniformly random rows, half by key and half at `latest`. For
each row it needs about 80 bytes of disk for the caches, and 20 for the store. One writer loads
about a million rows a second.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import BINARY, Cluster, start_cluster, wait_until
from node_process import Node, read_metric, start_node, stop_node

TABLE_NAME = "large"
CACHE_NODE_COUNT = 6
# Two copies of 36 bytes a row then fill two thirds of the disks.
NODE_DISK_BYTES_PER_ROW = 20
NODE_MEMORY_BYTES_PER_ROW = 5
ROWS_PER_UPSERT = 4
PROGRESS_ROW_COUNT = 100_000_000
FIRST_KEY_ROW_ID = 2**64 - 2**32
SCATTERING_MULTIPLIER = 0x9E37_79B9_7F4A_7C15


def read_cpu_s(nodes: list[Node]) -> float:
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(it[13]) + int(it[14]) for it in statistics) / os.sysconf("SC_CLK_TCK")


def read_resident_mib(node: Node) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) >> 10


def report(phase: str, **figures: Any) -> None:
    values = [f"{k}={round(v, 1) if isinstance(v, float) else v}" for k, v in figures.items()]
    print(f"{phase}:", *values, flush=True)


class Benchmark:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options
        urls = ",".join(node["url"] for node in cluster.get_nodes("cache"))
        self.environment = os.environ | {"PENNON_URL": urls, "PENNON_API_KEY": cluster.api_key}
        self.caches, self.voters = cluster.get_nodes("cache"), cluster.get_nodes("catalog")
        self.key_multiplier = SCATTERING_MULTIPLIER if options.scattered_keys else 1
        database = pennon.connect(cluster.url, cluster.api_key, write_timeout_s=300)
        self.table = database.create_table(TABLE_NAME, self.make_rows([], 0), primary_key="id")
        # For each upserted row, the version and the value of its last upsert.
        self.upserts: dict[int, tuple[int, int]] = {}
        self.commit_latencies_ms: list[float] = []
        self.commit_errors: list[str] = []
        self.lock = threading.Lock()
        self.wrong_count = 0

    def make_rows(self, row_ids: npt.ArrayLike, offset: int) -> pa.Table:
        numbers = np.asarray(row_ids, dtype=np.uint64)
        keys = (numbers * np.uint64(self.key_multiplier)).view(np.int64)
        return pa.table({"id": keys, "value": numbers.view(np.int64) + offset})

    def sum_metric(self, name: str) -> int:
        return round(sum(read_metric(node, f"pennon_{name}") for node in self.caches))

    def get_placement(self) -> list[tuple[int, int, str, int]]:
        """The shard, node, role and first row id of each copy, the primary of shard 0 first."""
        command = [str(BINARY), "placement", TABLE_NAME, "--json"]
        copies = json.loads(subprocess.check_output(command, env=self.environment))
        return [(it["shard"], it["node_id"], it["role"], it["first_row_id"]) for it in copies]

    def wait_until_placed(self) -> float:
        """Returns the time until the last change of the placement."""
        started_at = changed_at = time.monotonic()
        placement = self.get_placement()

        def is_stable() -> bool:
            nonlocal changed_at, placement
            time.sleep(0.5)
            previous_placement, placement = placement, self.get_placement()
            if placement != previous_placement or placement[-1][2] == "warming":
                changed_at = time.monotonic()
            return time.monotonic() - changed_at > 3

        wait_until(is_stable, "the placement is stable", timeout_s=300)
        return changed_at - started_at

    def load_rows(self) -> None:
        row_count, step = self.options.rows, min(self.options.commit_rows, self.options.rows // 25)
        durations_s = []
        for start in range(0, row_count, step):
            rows = self.make_rows(np.arange(start, min(start + step, row_count)), 0)
            started_at = time.monotonic()
            self.table.append(rows)
            durations_s.append(time.monotonic() - started_at)
            if (start + step) // PROGRESS_ROW_COUNT > start // PROGRESS_ROW_COUNT:
                report("loading", rows=start + step, total_s=sum(durations_s))
        first_s, *_, last_s = [1000 * float(it.mean()) for it in np.array_split(durations_s, 10)]
        report(
            "load",
            rows=row_count,
            total_s=sum(durations_s),
            append_ms=(round(first_s), round(last_s)),
            placed_s=self.wait_until_placed(),
            shards=max(self.get_placement())[0] + 1,
            warmed_mib=self.sum_metric("warmed_bytes_total") >> 20,
        )

    @contextmanager
    def run_writers(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def upsert_rows() -> None:
            random = np.random.default_rng()
            while not is_stopped.is_set():
                row_ids = np.unique(random.integers(self.options.rows, size=ROWS_PER_UPSERT))
                offset, started_at = int(random.integers(1 << 40)), time.monotonic()
                try:
                    version = self.table.upsert(self.make_rows(row_ids, offset)).version
                except pennon.PennonError as error:
                    self.commit_errors.append(str(error))
                    continue
                with self.lock:
                    self.commit_latencies_ms.append(1000 * (time.monotonic() - started_at))
                    for row_id in row_ids.tolist():
                        upsert = (version, row_id + offset)
                        self.upserts[row_id] = max(upsert, self.upserts.get(row_id, upsert))

        threads = [threading.Thread(target=upsert_rows) for _ in range(self.options.writers)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()

    @contextmanager
    def run_readers(self) -> Iterator["subprocess.Popen[str]"]:
        command = [
            *(str(BINARY), "bench", "table-load", "--url", self.cluster.url, "--table", TABLE_NAME),
            *("--row-count", str(self.options.rows), "--rate", str(self.options.rate)),
            *("--key-multiplier", str(self.key_multiplier)),
        ]
        with subprocess.Popen(
            command, env=self.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as process:
            yield process

    def take_fetch_figures(self, readers: "subprocess.Popen[str]") -> dict[str, Any]:
        assert readers.stdin
        assert readers.stdout
        print(file=readers.stdin, flush=True)
        phase = json.loads(readers.stdout.readline())
        self.wrong_count += phase["wrong_count"]
        figures = {
            "fetches": phase["latency"]["count"],
            "p50_ms": phase["latency"]["p50_ms"],
            "p99_ms": phase["latency"]["p99_ms"],
            "worst_s": phase["worst_second_p99_ms"],
            "failed": phase["latency"]["infinite_count"],
            "misses": phase["miss_count"],
        }
        return figures | ({"error": phase["last_error"][:80]} if phase["last_error"] else {})

    def take_commit_figures(self) -> dict[str, Any]:
        with self.lock:
            latencies_ms, self.commit_latencies_ms = self.commit_latencies_ms, []
        p50_ms, p99_ms = np.percentile(latencies_ms or [0], [50, 99])
        return {"commits": len(latencies_ms), "commit_ms": (round(p50_ms), round(p99_ms))}

    def measure_cpu_s(self, duration_s: float) -> float:
        started_cpu_s = read_cpu_s(self.caches + self.voters)
        time.sleep(duration_s)
        return read_cpu_s(self.caches + self.voters) - started_cpu_s

    def measure_costs(self) -> None:
        """The service's CPU time for a fetch and for a commit, net of its idle time."""
        duration_s = self.options.phase_s
        idle_cpu_s = self.measure_cpu_s(duration_s / 2) * 2
        with self.run_readers() as readers:
            time.sleep(duration_s / 2)
            report("first fetches", **self.take_fetch_figures(readers))
            request_count = -self.sum_metric("fetches_total")
            read_count = -self.sum_metric("cache_disk_reads_total")
            cpu_us = 1e6 * (self.measure_cpu_s(duration_s) - idle_cpu_s)
            figures = self.take_fetch_figures(readers)
            request_count += self.sum_metric("fetches_total")
            read_count += self.sum_metric("cache_disk_reads_total")
        report(
            "fetches",
            **figures,
            requests=request_count / figures["fetches"],
            disk_reads=read_count / figures["fetches"],
            request_cpu_us=cpu_us / request_count,
            idle_cores=round(idle_cpu_s / duration_s * 100) / 100,
        )
        with self.run_writers():
            cpu_us = 1e6 * (self.measure_cpu_s(duration_s) - idle_cpu_s)
            figures = self.take_commit_figures()
        report("upserts", **figures, commit_cpu_us=cpu_us / figures["commits"])

    def report_usage(self) -> None:
        disk_bytes = [read_metric(node, "pennon_cache_disk_live_bytes") for node in self.caches]
        key_node_ids = [copy[1] for copy in self.get_placement() if copy[3] >= FIRST_KEY_ROW_ID]
        report(
            "usage",
            key_shards=[key_node_ids.count(node["id"]) for node in self.caches],
            ram_mib=[read_resident_mib(node) for node in self.caches],
            disk_mib=[int(size_bytes) >> 20 for size_bytes in disk_bytes],
            index_mib=self.sum_metric("index_bytes") // CACHE_NODE_COUNT >> 20,
            voter_mib=max(read_resident_mib(node) for node in self.voters),
            fragments=int(max(read_metric(it, "pennon_catalog_fragments") for it in self.voters)),
        )

    def measure_node_loss(self) -> None:
        """Kills the node that takes the writes, deletes its disk and starts it again."""
        with self.run_readers() as readers, self.run_writers():

            def report_phase(name: str, **figures: Any) -> None:
                figures |= self.take_fetch_figures(readers) | self.take_commit_figures()
                report(name, **figures)

            time.sleep(self.options.phase_s)
            report_phase("both")
            self.report_usage()
            node_id = self.get_placement()[0][1]
            index = [node["id"] for node in self.caches].index(node_id)
            stop_node(self.caches[index], signal.SIGKILL)
            time.sleep(self.options.phase_s)
            report_phase("node lost")
            shutil.rmtree(self.caches[index]["data_dir"])
            started_at = time.monotonic()
            with start_node(self.caches[index]) as self.caches[index]:
                self.wait_until_placed()
                report_phase("refill", refill_s=time.monotonic() - started_at)
                self.report_usage()
                self.check_upserts()

    def check_upserts(self) -> None:
        """Compares some upserted rows with their last values, by key and by row id."""
        with self.lock:
            upserts = list(self.upserts.items())[-5000:]
        snapshot = self.table.snapshot()
        row_ids = [row_id for row_id, _ in upserts]
        keys = self.make_rows(row_ids, 0)["id"].to_pylist()
        results = [snapshot.get(keys), snapshot.take(row_ids)]
        # The commits before the snapshot have then been recorded.
        time.sleep(2)
        for rows in results:
            for (row_id, upsert), value in zip(upserts, rows["value"].to_pylist(), strict=True):
                self.wrong_count += self.upserts[row_id] == upsert and value != upsert[1]
        report(
            "end",
            wrong=self.wrong_count,
            commit_errors=(len(self.commit_errors), *(it[:80] for it in self.commit_errors[:1])),
            store_loads=self.sum_metric("row_extent_store_loads_total"),
            run_builds=self.sum_metric("key_run_builds_total"),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--commit-rows", type=int, default=4_000_000)
    parser.add_argument("--scattered-keys", action="store_true", help="instead of ascending ones")
    parser.add_argument("--rate", type=int, default=2000, help="fetches a second")
    parser.add_argument("--writers", type=int, default=16, help="each with one upsert in flight")
    parser.add_argument("--phase-s", type=float, default=15)
    parser.add_argument("--memory-bytes", type=int, help="of each cache node")
    parser.add_argument("--directory", help="holds the cluster's temporary data")
    options = parser.parse_args()
    memory_bytes = options.memory_bytes or max(256 << 20, NODE_MEMORY_BYTES_PER_ROW * options.rows)
    disk_bytes = max(memory_bytes, NODE_DISK_BYTES_PER_ROW * options.rows)
    arguments = [
        *("--catalog-nodes", "3", "--cache-nodes", str(CACHE_NODE_COUNT), "--zones", "3"),
        *("--memory-bytes", str(memory_bytes), "--disk-bytes", str(disk_bytes)),
    ]
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_cluster(Path(directory), *arguments) as cluster,
    ):
        benchmark = Benchmark(cluster, options)
        benchmark.load_rows()
        benchmark.measure_costs()
        benchmark.measure_node_loss()
    sys.exit(benchmark.wrong_count > 0)


if __name__ == "__main__":
    main()
