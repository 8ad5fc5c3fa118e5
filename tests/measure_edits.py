"""Measures edits on a local cluster, and checks their results. docs/performance.md has the figures.

python tests/measure_edits.py {update,increment} [--key-count 10] [--duration-s 15]
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from cluster import start_cluster

import pennon

ROW_COUNT, VECTOR_SIZE, PROCESS_COUNT, WRITER_COUNT = 10_000, 768, 4, 200


def build_vectors(row_count, seed):
    values = np.random.default_rng(seed).random(row_count * VECTOR_SIZE, np.float32)
    return pa.FixedSizeListArray.from_arrays(values, VECTOR_SIZE)


def format_latencies(latencies_s):
    p50, p99 = np.percentile(latencies_s, [50, 99]) * 1000
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms"


async def edit_zipf_keys(url, api_key, options, seed):
    """Returns the version, the keys, the value and the latency of each commit."""
    table = await (await pennon.connect_async(url, api_key)).open_table("memories")
    generator, weights = np.random.default_rng(seed), 1 / np.arange(1, options.row_count + 1)
    keys = iter(generator.choice(len(weights), 1 << 21, p=weights / weights.sum()).tolist())
    commits, deadline = [], time.monotonic() + options.duration_s

    async def run_writer():
        while (started_at := time.monotonic()) < deadline:
            row_keys = set()
            while len(row_keys) < options.key_count:
                row_keys.add(next(keys))
            value = 1 if options.workload == "increment" else time.time_ns()
            rows = pa.table({"id": list(row_keys), "value": [value] * len(row_keys)})
            result = await getattr(table, options.workload)(rows)
            commits.append((result.version, row_keys, value, time.monotonic() - started_at))

    await asyncio.gather(*(run_writer() for _ in range(WRITER_COUNT // PROCESS_COUNT)))
    return commits


def run_editor(*arguments):
    return asyncio.run(edit_zipf_keys(*arguments))


def measure_hot_edits(cluster, options):
    keys = np.arange(options.row_count)
    rows = {"id": keys, "value": keys * 0, "vector": build_vectors(len(keys), 0)}
    table = pennon.connect(cluster.url, cluster.api_key).create_table(
        "memories", pa.table(rows), "id"
    )
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as pool:
        arguments = (run_editor, cluster.url, cluster.api_key, options)
        futures = [pool.submit(*arguments, seed) for seed in range(PROCESS_COUNT)]
        commits = sorted(commit for future in futures for commit in future.result())
    expected = Counter()
    for _, row_keys, value, _ in commits:
        for key in row_keys:
            expected[key] = value + (expected[key] if options.workload == "increment" else 0)
    values = table.get(keys, ["value"])["value"].to_pylist()
    assert values == [expected[key] for key in keys], "an edit was lost or repeated"
    latencies_s = [commit[3] for commit in commits]
    # The last commits end after the duration.
    commits_per_s = WRITER_COUNT / np.mean(latencies_s)
    commits_per_s = min(commits_per_s, len(commits) / options.duration_s)
    restaged_count = cluster.sum_metric("pennon_restaged_edits_total")
    print(
        f"{commits_per_s:.0f} commits/s, {format_latencies(latencies_s)}, "
        f"{restaged_count:.0f} staged again"
    )


WORKLOADS = {"update": measure_hot_edits, "increment": measure_hot_edits}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--row-count", type=int, default=ROW_COUNT)
    parser.add_argument("--key-count", type=int, default=1, help="the rows of one commit")
    parser.add_argument("--duration-s", type=float, default=15)
    parsed_options, dev_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *dev_arguments) as running_cluster,
    ):
        WORKLOADS[parsed_options.workload](running_cluster, parsed_options)
