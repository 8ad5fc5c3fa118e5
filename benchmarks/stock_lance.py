"""Measures unmodified pylance through Pennon and straight on the simulated store.

Each command starts its own `pennon dev`, checks every answer and prints JSON lines.
"""

import argparse
import contextlib
import json
import multiprocessing
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import lance
import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster, RemoteTable, encode_ipc, start_cluster
from rows import make_rows, scan_keys, upsert_rows

PROCESS_COUNT = 10
# The time that worker processes get to start and to open their datasets.
START_DELAY_S = 12
FIRST_NATIVE_KEY = 1_000_000

Opener = Callable[[], lance.LanceDataset]


def report(**figures: Any) -> None:
    rounded = {name: round(v, 2) if isinstance(v, float) else v for name, v in figures.items()}
    print(json.dumps(rounded), flush=True)


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0, unix_time_s - time.time()))


def measure_ms(operation: Callable[[], Any]) -> float:
    started_at = time.perf_counter()
    operation()
    return (time.perf_counter() - started_at) * 1000


def run_threads(work: Callable[[int], Any], indexes: range) -> list[Any]:
    with ThreadPoolExecutor(len(indexes)) as executor:
        return list(executor.map(work, indexes))


@contextlib.contextmanager
def start_workers(work: Callable[[int], Any], worker_count: int) -> Iterator[list[Any]]:
    """Runs `work(index)` on threads of several processes, and fills the list on exit."""
    results: list[Any] = []
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(PROCESS_COUNT, context) as executor:
        shares = [range(first, worker_count, PROCESS_COUNT) for first in range(PROCESS_COUNT)]
        futures = [executor.submit(run_threads, work, share) for share in shares]
        yield results
        results.extend(result for future in futures for result in future.result())


def create_tables(cluster: Cluster, rows: pa.Table) -> tuple[RemoteTable, dict[str, Opener]]:
    """Writes `rows` through Pennon and straight to the store, and returns how to open each."""
    table = RemoteTable(cluster.api, "table").create(rows, primary_key="id")
    uri, options = cluster.get_store_uri("direct.lance"), cluster.get_store_options()
    lance.write_dataset(rows, uri, storage_options=options, enable_stable_row_ids=True)
    return table, {
        "gateway": table.open_lance,
        "store": partial(lance.dataset, uri, storage_options=options),
    }


def measure_takes(cluster: Cluster, row_count: int = 20_000) -> None:
    generator = np.random.default_rng(0)
    vectors = generator.random((row_count, 768), dtype=np.float32)
    rows = pa.table(
        {
            "id": np.arange(row_count),
            "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), 768),
            "text": [generator.bytes(600).hex() for _ in range(row_count)],
        }
    )
    table, openers = create_tables(cluster, rows)
    table.open_lance().to_table()
    for route, open_dataset in openers.items():
        dataset, latencies_ms = open_dataset(), []
        for _ in range(210):
            indexes = generator.choice(row_count, 10, replace=False)
            started_at = time.perf_counter()
            taken = dataset.take(indexes)
            latencies_ms.append((time.perf_counter() - started_at) * 1000)
            assert taken.to_pylist() == rows.take(indexes).to_pylist()
        p50_ms, p99_ms = np.percentile(latencies_ms[10:], [50, 99])
        open_ms = statistics.median(measure_ms(open_dataset) for _ in range(10))
        report(route=route, take_p50_ms=p50_ms, take_p99_ms=p99_ms, open_p50_ms=open_ms)


def append_once(open_dataset: Opener, start_at: float, key: int) -> tuple[float, int]:
    """Appends one row, again after each error. Returns when it landed and the error count."""
    dataset, rows, error_count = open_dataset(), make_rows([key]), 0
    assert time.time() < start_at, "the writer started late"
    sleep_until(start_at)
    while True:
        try:
            dataset.insert(rows)
            return time.time() - start_at, error_count
        except OSError:
            dataset, error_count = open_dataset(), error_count + 1


def measure_burst(cluster: Cluster, routes: list[str], writer_count: int = 200) -> None:
    _, openers = create_tables(cluster, make_rows([]))
    for route in routes:
        work = partial(append_once, openers[route], time.time() + START_DELAY_S)
        with start_workers(work, writer_count) as results:
            pass
        keys = openers[route]().to_table(columns=["id"])["id"].to_pylist()
        assert sorted(keys) == list(range(writer_count))
        last_s, error_count = max(r[0] for r in results), sum(r[1] for r in results)
        report(
            route=route,
            all_landed_s=last_s,
            commits_per_s=writer_count / last_s,
            error_count=error_count,
        )


def append_repeatedly(
    open_dataset: Opener, start_at: float, end_at: float, index: int
) -> tuple[int, int]:
    """Returns the commits that landed before `end_at`, and the errors."""
    dataset, landed_count, error_count = open_dataset(), 0, 0
    sleep_until(start_at)
    while time.time() < end_at:
        try:
            dataset.insert(make_rows([index * 100_000 + landed_count]))
            landed_count += time.time() < end_at
        except OSError:
            error_count += 1
    return landed_count, error_count


def measure_sustained(cluster: Cluster, routes: list[str], duration_s: int = 40) -> None:
    _, openers = create_tables(cluster, make_rows([]))
    for route in routes:
        start_at = time.time() + START_DELAY_S
        work = partial(append_repeatedly, openers[route], start_at, start_at + duration_s)
        with start_workers(work, 200) as results:
            pass
        landed_counts = [result[0] for result in results]
        assert openers[route]().count_rows() >= sum(landed_counts)
        report(
            route=route,
            commits_per_s=sum(landed_counts) / duration_s,
            error_count=sum(result[1] for result in results),
            starved_writer_count=landed_counts.count(0),
        )


def write_natively(
    table: RemoteTable, start_at: float, rate: int, commit_count: int, writer_count: int, index: int
) -> list[tuple[float, float]]:
    """Returns the scheduled time of each commit, and its latency in ms from that time."""
    numbers = range(index, commit_count, writer_count)
    bodies = [encode_ipc(make_rows([FIRST_NATIVE_KEY + number])) for number in numbers]
    samples = []
    for number, body in zip(numbers, bodies, strict=True):
        scheduled_at = start_at + number / rate
        sleep_until(scheduled_at)
        table.post("insert", body)
        samples.append((scheduled_at, (time.time() - scheduled_at) * 1000))
    return samples


def measure_mixed(
    cluster: Cluster, rate: int = 1000, phase_s: int = 12, writer_count: int = 500
) -> None:
    table = RemoteTable(cluster.api, "table").create(make_rows(range(1000)), primary_key="id")
    operations: dict[str, Callable[[int], Any]] = {
        "none": lambda _: None,
        "append": lambda key: table.write_lance(make_rows([1000 + key]), "append"),
        "delete": lambda key: table.open_lance().delete(f"id = {key}"),
        "upsert": lambda key: upsert_rows(
            table.open_lance(), make_rows([500 + key, 2000 + key], 1)
        ),
    }
    start_at, commit_count = time.time() + START_DELAY_S, rate * phase_s * len(operations)
    work = partial(write_natively, table, start_at, rate, commit_count, writer_count)
    stock_ms: dict[str, list[int]] = {name: [] for name in operations}
    with start_workers(work, writer_count) as results:
        for phase, (name, operation) in enumerate(operations.items()):
            for key in range(3):
                sleep_until(start_at + (phase + key / 3) * phase_s)
                stock_ms[name].append(round(measure_ms(partial(operation, key))))

    native_keys = range(FIRST_NATIVE_KEY, FIRST_NATIVE_KEY + commit_count)
    assert scan_keys(table) == [*range(3, 1003), 2000, 2001, 2002, *native_keys]
    samples = np.array([sample for result in results for sample in result])
    for phase, name in enumerate(operations):
        latencies_ms = samples[(samples[:, 0] - start_at) // phase_s == phase, 1]
        p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100])
        report(
            stock_operation=name,
            stock_ms=stock_ms[name],
            native_p50_ms=p50_ms,
            native_p99_ms=p99_ms,
            native_max_ms=max_ms,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["take", "burst", "sustained", "mixed"])
    parser.add_argument(
        "--routes", nargs="+", choices=["gateway", "store"], default=["gateway", "store"]
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, start_cluster(Path(directory)) as cluster:
        match arguments.command:
            case "take":
                measure_takes(cluster)
            case "burst":
                measure_burst(cluster, arguments.routes)
            case "sustained":
                measure_sustained(cluster, arguments.routes)
            case "mixed":
                measure_mixed(cluster)


if __name__ == "__main__":
    main()
