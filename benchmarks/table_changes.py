"""Changes a table with pylance while it is fetched 50,000 times a second.

It starts its own `pennon dev`, which gets the arguments that this program does not know. For each
operation it prints the fetches' latency and misses, and the store reads. It exits with 0 only if
each p99 is under 15 ms, and the row pages loaded from the store are under 1% of the table.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lance
import numpy as np
import pyarrow as pa

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import BINARY, Cluster, start_cluster

DIMENSION = 768
BATCH_ROW_COUNT = 5000
MAX_P99_MS = 15
MAX_STORE_SHARE = 0.01
EXTENT_BYTES = 1 << 20
# A phase goes on for this long after its operation.
SETTLING_S = 3


def build_rows(first_id: int) -> pa.Table:
    random = np.random.default_rng(first_id)
    values = random.random(BATCH_ROW_COUNT * DIMENSION, dtype=np.float32)
    columns = {
        "id": range(first_id, first_id + BATCH_ROW_COUNT),
        "note": [random.bytes(50).hex() for _ in range(BATCH_ROW_COUNT)],
        "vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION),
        "text": [random.bytes(550).hex() for _ in range(BATCH_ROW_COUNT)],
    }
    return pa.table(columns)


def read_store_counts(cluster: Cluster) -> np.ndarray[Any, Any]:
    """Returns the bytes that the store has sent, and the extents of rows that were loaded."""
    load_count = cluster.sum_metric("pennon_row_extent_store_loads_total")
    return np.array([cluster.get_store_counters()["read_bytes"], load_count])


def list_operations(first_version: int) -> dict[str, Callable[[lance.LanceDataset], object]]:
    renaming: Any = {"path": "text", "name": "body"}
    return {
        "none": lambda dataset: None,
        "add": lambda dataset: dataset.add_columns(pa.field("extra", pa.int32())),
        "rename": lambda dataset: dataset.alter_columns(renaming),
        "drop": lambda dataset: dataset.drop_columns(["note"]),
        "index": lambda dataset: dataset.create_index(
            "vector", "IVF_PQ", num_partitions=16, num_sub_vectors=16, sample_rate=16, max_iters=2
        ),
        "backfill": lambda dataset: dataset.add_columns({"summary": "substr(body, 1, 200)"}),
        "compaction": lambda dataset: dataset.optimize.compact_files(num_threads=1),
        "restore": lambda dataset: dataset.checkout_version(first_version).restore(),
    }


def measure_operations(cluster: Cluster, arguments: argparse.Namespace) -> bool:
    database, name = pennon.connect(cluster.url, api_key=cluster.api_key), "changes"
    batches = [build_rows(first_id) for first_id in range(0, arguments.rows, BATCH_ROW_COUNT)]
    rows = pa.concat_tables(batches)
    table = database.create_table(name, rows, primary_key="id")
    options = {"url": cluster.url, "table": name, "row-count": len(rows)}
    options |= {"rate": arguments.rate, "threads": arguments.threads}
    load = subprocess.Popen(
        [str(BINARY), "bench", "table-load"]
        + [f"--{option}={value}" for option, value in options.items()],
        env=os.environ | {"PENNON_API_KEY": cluster.api_key},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    # The Lance client stands for another machine.
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))

    def finish_phase() -> Any:
        assert load.stdin
        assert load.stdout
        time.sleep(SETTLING_S)
        print(file=load.stdin, flush=True)
        return json.loads(load.stdout.readline())

    for _ in range(3):
        finish_phase()
    has_passed = True
    for operation, change_table in list_operations(table.snapshot().version).items():
        counts, started_at = read_store_counts(cluster), time.monotonic()
        change_table(table.snapshot().to_lance())
        duration_s, report = time.monotonic() - started_at, finish_phase()
        read_bytes, load_count = read_store_counts(cluster) - counts
        # A failed fetch has an infinite latency, which JSON shows as null.
        latency = {key: value or float("inf") for key, value in report["latency"].items()}
        load_share = load_count * EXTENT_BYTES / rows.nbytes
        is_met = latency["p99_ms"] < MAX_P99_MS and load_share < MAX_STORE_SHARE
        has_passed &= is_met and not report["wrong_count"] and not report["last_error"]
        print(
            f"{'met ' if is_met else 'MISS'} {operation:10} {duration_s:5.1f} s:"
            f" p50 {latency['p50_ms']:.1f}, p99 {latency['p99_ms']:.1f},"
            f" worst second's p99 {report['worst_second_p99_ms'] or float('inf'):.1f},"
            f" max {latency['max_ms']:.0f} ms; {latency['count']} fetches,"
            f" {report['miss_count']} misses, {report['wrong_count']} wrong;"
            f" row loads {load_share:.1%} and all store reads {read_bytes / rows.nbytes:.1%}"
            f" of the table; last error: {report['last_error']}",
            flush=True,
        )
    load.communicate()
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--threads", type=int, default=3, help="of the load generator")
    arguments, dev_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *(dev_arguments or ["--memory-bytes=4GiB"])) as cluster,
    ):
        return 0 if measure_operations(cluster, arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
