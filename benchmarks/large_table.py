"""Measures one table of 16-byte rows that is larger than a node, through a node's loss.

It starts its own `pennon dev` with three voters and six cache nodes in three zones, and prints one
line for each phase. Fetches read 10 uniformly random rows, half by key and half at `latest`. For
each row it needs up to 120 bytes of disk for the caches, and 20 for the store.

It fails for a wrong answer, for a phase's fetch p99, for a node's memory or disk against the mean,
and for the costs against those of a small table, which it measures first.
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
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import BINARY, Cluster, start_cluster, wait_until
from node_process import Node, read_metric, read_peak_resident_bytes, start_node, stop_node

TABLE_NAME = "large"
CACHE_NODE_COUNT = 6
# Two copies of 36 bytes a row then fill two thirds of the disks.
NODE_DISK_BYTES_PER_ROW = 20
NODE_MEMORY_BYTES_PER_ROW = 5
MIN_MEMORY_BYTES = 256 << 20
# The small table then exceeds half a node, and is on all six as the large one is.
MIN_DISK_BYTES = 160 << 20
ROWS_PER_UPSERT = 4
ROWS_PER_EDIT = 1000
PROGRESS_INTERVAL_S = 10
FIRST_KEY_ROW_ID = 2**64 - 2**32
SCATTERING_MULTIPLIER = 0x9E37_79B9_7F4A_7C15
MAX_IDLE_CORE_COUNT = 0.5
MAX_P99_MS = 15
MAX_DEVIATION = 0.25
MAX_COST_RATIO = 1.5


@dataclass(frozen=True)
class Costs:
    request_cpu_us: float
    commit_cpu_us: float
    # Of the cached bytes.
    ram_share: float


@dataclass(frozen=True)
class Check:
    name: str
    value: float
    limit: float


def read_cpu_s(nodes: list[Node]) -> float:
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(it[13]) + int(it[14]) for it in statistics) / os.sysconf("SC_CLK_TCK")


def read_resident_mib(node: Node) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) >> 10


def compute_deviation(values: list[int]) -> float:
    """The largest distance from the mean, as a share of it."""
    mean = max(float(np.mean(values)), 1)
    return max(abs(value - mean) for value in values) / mean


def report(phase: str, **figures: Any) -> None:
    def format_value(value: Any) -> Any:
        return round(value, 1 if abs(value) >= 10 else 2) if isinstance(value, float) else value

    values = [f"{name}={format_value(value)}".replace(", ", ",") for name, value in figures.items()]
    print(f"{phase}:", *values, flush=True)


def run_steps(
    phase: str, run_step: Callable[[int], Any], count: int, thread_count: int
) -> list[Any]:
    """Runs `run_step` for each index below `count`, and reports the progress."""
    started_at = reported_at = time.monotonic()
    results = []
    with ThreadPoolExecutor(thread_count) as pool:
        for result in pool.map(run_step, range(count)):
            results.append(result)
            if time.monotonic() - reported_at > PROGRESS_INTERVAL_S:
                reported_at = time.monotonic()
                report(phase, percent=100 * len(results) // count, s=reported_at - started_at)
    return results


class Benchmark:
    def __init__(self, cluster: Cluster, options: argparse.Namespace, row_count: int) -> None:
        self.cluster = cluster
        self.options = options
        self.row_count = row_count
        urls = ",".join(node["url"] for node in cluster.get_nodes("cache"))
        self.environment = os.environ | {"PENNON_URL": urls, "PENNON_API_KEY": cluster.api_key}
        self.caches, self.voters = cluster.get_nodes("cache"), cluster.get_nodes("catalog")
        self.key_multiplier = SCATTERING_MULTIPLIER if options.scattered_keys else 1
        database = pennon.connect(cluster.url, cluster.api_key, write_timeout_s=300)
        self.table = database.create_table(TABLE_NAME, self.make_rows([], 0), primary_key="id")
        # Each append of the load writes one block of rows. They are listed in the order of row ids.
        self.block_row_count = min(options.commit_rows, row_count // 25)
        self.block_indexes: list[int] = []
        # For each upserted row's number, the version and the value of its last upsert.
        self.upserts: dict[int, tuple[int, int]] = {}
        self.commit_latencies_ms: list[float] = []
        self.commit_errors: list[str] = []
        self.lock = threading.Lock()
        self.wrong_count = 0
        self.checks: list[Check] = []

    def make_rows(self, row_numbers: npt.ArrayLike, offset: int) -> pa.Table:
        numbers = np.asarray(row_numbers, dtype=np.uint64)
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
        step = self.block_row_count
        block_count = self.row_count // step
        self.row_count = block_count * step

        def append_block(index: int) -> tuple[int, float]:
            rows = self.make_rows(np.arange(index * step, (index + 1) * step), 0)
            started_at = time.monotonic()
            return self.table.append(rows).version, 1000 * (time.monotonic() - started_at)

        started_at = time.monotonic()
        started_cpu_s = [read_cpu_s(nodes) for nodes in (self.caches, self.voters)]
        results = run_steps("loading", append_block, block_count, self.options.loaders)
        duration_s = time.monotonic() - started_at
        self.block_indexes = sorted(range(block_count), key=results.__getitem__)
        first_ms, *_, last_ms = [it[:, 1].mean() for it in np.array_split(np.array(results), 10)]
        report(
            "load",
            rows=self.row_count,
            s=duration_s,
            rows_per_s=round(self.row_count / duration_s),
            append_ms=(round(first_ms), round(last_ms)),
            placed_s=self.wait_until_placed(),
            node_ns_per_row=round(
                1e9 * (read_cpu_s(self.caches) - started_cpu_s[0]) / self.row_count
            ),
            voter_ns_per_row=round(
                1e9 * (read_cpu_s(self.voters) - started_cpu_s[1]) / self.row_count
            ),
            shards=max(self.get_placement())[0] + 1,
            warmed_mib=self.sum_metric("warmed_bytes_total") >> 20,
        )

    def is_idle(self) -> bool:
        return self.measure_cpu_s(2) < 2 * MAX_IDLE_CORE_COUNT

    def edit_rows(self) -> None:
        """Upserts uniformly random rows, until their number is `--edit-share` of the table's."""

        def upsert_rows(_: int) -> None:
            numbers = np.random.default_rng().choice(self.row_count, ROWS_PER_EDIT, replace=False)
            self.table.upsert(self.make_rows(numbers, 0))

        edit_count = int(self.options.edit_share * self.row_count / ROWS_PER_EDIT)
        started_at, started_cpu_s = time.monotonic(), read_cpu_s(self.caches + self.voters)
        run_steps("editing", upsert_rows, edit_count, self.options.writers)
        wait_until(self.is_idle, "the merges have ended", timeout_s=600)
        cpu_s = read_cpu_s(self.caches + self.voters) - started_cpu_s
        report(
            "edits",
            rows=edit_count * ROWS_PER_EDIT,
            s=time.monotonic() - started_at,
            us_per_row=1e6 * cpu_s / (edit_count * ROWS_PER_EDIT),
            placed_s=self.wait_until_placed(),
            merges=self.sum_metric("compactions_total"),
            merged_mib=self.sum_metric("compacted_file_bytes_total") >> 20,
        )

    @contextmanager
    def run_writers(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def upsert_rows() -> None:
            random = np.random.default_rng()
            while not is_stopped.is_set():
                numbers = np.unique(random.integers(self.row_count, size=ROWS_PER_UPSERT))
                offset, started_at = int(random.integers(1 << 40)), time.monotonic()
                try:
                    version = self.table.upsert(self.make_rows(numbers, offset)).version
                except pennon.PennonError as error:
                    self.commit_errors.append(str(error))
                    continue
                with self.lock:
                    self.commit_latencies_ms.append(1000 * (time.monotonic() - started_at))
                    for number in numbers.tolist():
                        upsert = (version, number + offset)
                        self.upserts[number] = max(upsert, self.upserts.get(number, upsert))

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
            *("--row-count", str(self.row_count), "--rate", str(self.options.rate)),
            *("--key-multiplier", str(self.key_multiplier)),
        ]
        if self.block_indexes != sorted(self.block_indexes):
            command += ["--block-indexes", ",".join(map(str, self.block_indexes))]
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

    def measure_costs(self) -> Costs:
        """The service's CPU time for a request and for a commit, net of its idle time."""
        duration_s = self.options.phase_s
        with self.run_readers() as readers:
            time.sleep(duration_s / 2)
            report("first fetches", **self.take_fetch_figures(readers))
            request_count = -self.sum_metric("fetches_total")
            read_count = -self.sum_metric("cache_disk_reads_total")
            fetch_cpu_s = self.measure_cpu_s(duration_s)
            figures = self.take_fetch_figures(readers)
            request_count += self.sum_metric("fetches_total")
            read_count += self.sum_metric("cache_disk_reads_total")
        idle_cpu_s = self.measure_cpu_s(duration_s / 2) * 2
        request_cpu_us = 1e6 * (fetch_cpu_s - idle_cpu_s) / request_count
        memory_bytes = self.sum_metric("cache_memory_live_bytes")
        ram_share = memory_bytes / max(memory_bytes, self.sum_metric("cache_disk_live_bytes"))
        report(
            "fetches",
            **figures,
            requests=request_count / figures["fetches"],
            disk_reads=read_count / figures["fetches"],
            request_cpu_us=request_cpu_us,
            idle_cores=idle_cpu_s / duration_s,
            ram_share=ram_share,
        )
        with self.run_writers():
            cpu_us = 1e6 * (self.measure_cpu_s(duration_s) - idle_cpu_s)
            figures = self.take_commit_figures()
        report("upserts", **figures, commit_cpu_us=cpu_us / figures["commits"])
        return Costs(request_cpu_us, cpu_us / figures["commits"], ram_share)

    def check_usage(self, phase: str) -> None:
        def read_node_mib(name: str) -> list[int]:
            return [int(read_metric(node, f"pennon_{name}")) >> 20 for node in self.caches]

        def read_voter_metric(name: str) -> int:
            return int(max(read_metric(node, f"pennon_catalog_{name}") for node in self.voters))

        ram_mib = [read_resident_mib(node) for node in self.caches]
        disk_mib = read_node_mib("cache_disk_live_bytes")
        self.checks.append(Check(f"ram_{phase}", compute_deviation(ram_mib), MAX_DEVIATION))
        self.checks.append(Check(f"disk_{phase}", compute_deviation(disk_mib), MAX_DEVIATION))
        report(
            "usage",
            ram_mib=ram_mib,
            peak_mib=[read_peak_resident_bytes(node) >> 20 for node in self.caches],
            disk_mib=disk_mib,
            index_mib=max(read_node_mib("index_bytes")),
            history_mib=max(read_node_mib("history_bytes")),
            voter_mib=max(read_resident_mib(node) for node in self.voters),
            head_kib=int(max(read_metric(it, "pennon_fragment_bytes") for it in self.caches)) >> 10,
            fragments=read_voter_metric("fragments"),
        )

    def measure_faults(self) -> None:
        """Kills the node that takes the writes, and starts it with an empty disk. Then it restarts
        that node with its disk."""
        with self.run_readers() as readers, self.run_writers(), ExitStack() as started_nodes:

            def check_phase(name: str, **figures: Any) -> None:
                figures |= self.take_fetch_figures(readers) | self.take_commit_figures()
                p99_ms = figures["p99_ms"] or float("inf")
                self.checks.append(Check(f"p99_{name}", p99_ms, MAX_P99_MS))
                report(name, **figures)

            def restart_node(phase: str) -> None:
                started_at = time.monotonic()
                self.caches[index] = started_nodes.enter_context(start_node(self.caches[index]))
                ready_s = time.monotonic() - started_at
                check_phase(phase, ready_s=ready_s, placed_s=ready_s + self.wait_until_placed())

            time.sleep(self.options.phase_s)
            check_phase("both")
            self.check_usage("both")
            index = [node["id"] for node in self.caches].index(self.get_placement()[0][1])
            stop_node(self.caches[index], signal.SIGKILL)
            time.sleep(self.options.phase_s)
            check_phase("loss")
            shutil.rmtree(self.caches[index]["data_dir"])
            restart_node("refill")
            self.check_usage("refill")
            stop_node(self.caches[index], signal.SIGKILL)
            restart_node("restart")
            self.check_upserts()

    def check_upserts(self) -> None:
        """Compares some upserted rows with their last values, by key and by row id."""
        with self.lock:
            upserts = list(self.upserts.items())[-5000:]
        snapshot = self.table.snapshot()
        numbers = np.array([number for number, _ in upserts])
        block_indexes, offsets = np.divmod(numbers, self.block_row_count)
        row_ids = np.argsort(self.block_indexes)[block_indexes] * self.block_row_count + offsets
        keys = self.make_rows(numbers, 0)["id"].to_pylist()
        results = [snapshot.get(keys), snapshot.take(row_ids.tolist())]
        # The commits before the snapshot have then been recorded.
        time.sleep(2)
        for rows in results:
            for (number, upsert), value in zip(upserts, rows["value"].to_pylist(), strict=True):
                self.wrong_count += self.upserts[number] == upsert and value != upsert[1]
        report(
            "end",
            wrong=self.wrong_count,
            commit_errors=(len(self.commit_errors), *(it[:80] for it in self.commit_errors[:1])),
            store_loads=self.sum_metric("row_extent_store_loads_total"),
            run_builds=self.sum_metric("key_run_builds_total"),
        )


@contextmanager
def start_benchmark(
    options: argparse.Namespace, directory: Path, row_count: int
) -> Iterator[Benchmark]:
    """Yields a cluster that has loaded `row_count` rows."""
    memory_bytes = max(MIN_MEMORY_BYTES, int(options.memory_bytes_per_row * row_count))
    disk_bytes = max(MIN_DISK_BYTES, int(options.disk_bytes_per_row * row_count))
    arguments = [
        *("--catalog-nodes", "3", "--cache-nodes", str(CACHE_NODE_COUNT), "--zones", "3"),
        *("--memory-bytes", str(memory_bytes), "--disk-bytes", str(disk_bytes)),
    ]
    with start_cluster(directory, *arguments) as cluster:
        try:
            benchmark = Benchmark(cluster, options, row_count)
            benchmark.load_rows()
            yield benchmark
        finally:
            for node in cluster.ready["nodes"] if options.log_directory else []:
                options.log_directory.mkdir(exist_ok=True)
                shutil.copy(
                    node["log_file"], options.log_directory / f"{directory.name}-{node['id']}.log"
                )
    shutil.rmtree(directory)


def run_benchmarks(options: argparse.Namespace, directory: Path) -> bool:
    """Returns whether every check passed."""
    checks = []
    if options.reference_rows and not options.load_only:
        sizes = {
            "memory_bytes_per_row": NODE_MEMORY_BYTES_PER_ROW,
            "disk_bytes_per_row": NODE_DISK_BYTES_PER_ROW,
        }
        small_options = argparse.Namespace(**vars(options) | sizes)
        with start_benchmark(
            small_options, directory / "small", options.reference_rows
        ) as benchmark:
            wait_until(lambda: max(benchmark.get_placement())[0], "the small table is split")
            benchmark.wait_until_placed()
            reference_costs = benchmark.measure_costs()
            checks.append(Check("wrong_reference", benchmark.wrong_count, 0))
    with start_benchmark(options, directory / "large", options.rows) as benchmark:
        if options.edit_share:
            benchmark.edit_rows()
        if options.load_only:
            benchmark.check_usage("load")
        else:
            costs = benchmark.measure_costs()
            benchmark.measure_faults()
        checks += [*benchmark.checks, Check("wrong", benchmark.wrong_count, 0)]
    if options.reference_rows and not options.load_only:
        report("ram_share", large=costs.ram_share, reference=reference_costs.ram_share)
        for name in ["request_cpu_us", "commit_cpu_us"]:
            ratio = getattr(costs, name) / getattr(reference_costs, name)
            # Work in the idle period has then spoiled the measurement.
            ratio = ratio if min(ratio, getattr(costs, name)) > 0 else float("inf")
            checks.append(Check(name.replace("_us", "_ratio"), ratio, MAX_COST_RATIO))
    report("passed", **{it.name: it.value for it in checks if it.value <= it.limit})
    failures = {it.name: it.value for it in checks if it.value > it.limit}
    if failures:
        report("FAILED", **failures)
    return not failures


def kill_descendants(parent_id: int) -> None:
    for status in list(Path("/proc").glob("[0-9]*/status")):
        with suppress(OSError):
            if f"\nPPid:\t{parent_id}\n" in status.read_text():
                child_id = int(status.parent.name)
                # A stopped process starts no other, and keeps its children.
                os.kill(child_id, signal.SIGSTOP)
                kill_descendants(child_id)
                os.kill(child_id, signal.SIGKILL)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rows", type=int, default=50_000_000)
    add("--reference-rows", type=int, default=5_000_000, help="of the small table; 0 skips it")
    add("--commit-rows", type=int, default=1_000_000, help="in each append of the load")
    add("--loaders", type=int, default=8, help="each with one append in flight")
    add("--scattered-keys", action="store_true", help="instead of ascending ones")
    add("--edit-share", type=float, default=0, help="rows to upsert after the load, for each row")
    add("--load-only", action="store_true", help="stops after the load and the edits")
    add("--rate", type=int, default=2000, help="fetches a second")
    add("--writers", type=int, default=16, help="each with one upsert in flight")
    add("--phase-s", type=float, default=15)
    add(
        "--memory-bytes-per-row", type=float, default=NODE_MEMORY_BYTES_PER_ROW, help="of each node"
    )
    add("--disk-bytes-per-row", type=float, default=NODE_DISK_BYTES_PER_ROW, help="of each node")
    add("--directory", help="holds the cluster's temporary data")
    add("--log-directory", type=Path, help="receives the nodes' logs, which list slow requests")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    directory = Path(tempfile.mkdtemp(dir=options.directory))

    def stop_at_once(signal_number: int, _: Any) -> None:
        kill_descendants(os.getpid())
        shutil.rmtree(directory, ignore_errors=True)
        os._exit(128 + signal_number)

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, stop_at_once)
    # Only this thread runs signal handlers, so it must not wait in a call of the client.
    result: Future[bool] = ThreadPoolExecutor(1).submit(run_benchmarks, options, directory)
    try:
        while not result.done():
            time.sleep(0.1)
        sys.exit(not result.result())
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
