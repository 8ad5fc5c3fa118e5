"""Measures edits on a local cluster, and checks their results. docs/performance.md has the figures.

python tests/measure_edits.py {update,increment,backfill,register} [OPTIONS] [OPTIONS OF pennon dev]
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
from bucket import PlainTable
from cluster import RemoteTable, start_cluster, wait_until

import pennon

ROW_COUNT, VECTOR_SIZE, PROCESS_COUNT, WRITER_COUNT = 10_000, 768, 4, 200
EDITS_PER_S, MAX_RECORD_BATCH_ROW_COUNT = 200, 2000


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


async def edit_at_fixed_rate(url, api_key, row_count, stop_event):
    """Sets `value` to the key + 1. Returns the version, the key and the latency of each commit."""
    table = await (await pennon.connect_async(url, api_key)).open_table("memories")
    generator, started_at, edits = np.random.default_rng(0), time.monotonic(), []

    async def edit_row(key, due_at):
        result = await table.update([{"id": key, "value": key + 1}])
        return result.version, key, time.monotonic() - due_at

    while len(edits) % 20 or not stop_event.is_set():
        due_at = started_at + len(edits) / EDITS_PER_S
        await asyncio.sleep(due_at - time.monotonic())
        edits.append(asyncio.create_task(edit_row(int(generator.integers(row_count)), due_at)))
    return await asyncio.gather(*edits)


def run_paced_editor(*arguments):
    return asyncio.run(edit_at_fixed_rate(*arguments))


@contextmanager
def edit_in_background(cluster, table, row_count):
    """Edits uniformly drawn rows from another process, and checks that every edit survives."""
    context, first_version = multiprocessing.get_context("spawn"), table.snapshot().version
    with context.Manager() as manager, ProcessPoolExecutor(1, context) as pool:
        stop_event = manager.Event()
        editor = pool.submit(run_paced_editor, cluster.url, cluster.api_key, row_count, stop_event)
        try:
            wait_until(lambda: table.snapshot().version > first_version + EDITS_PER_S, "edits land")
            yield
        finally:
            stop_event.set()
        _, keys, latencies_s = zip(*editor.result(), strict=True)
    for chunk in np.array_split(np.array(keys), len(keys) // 10_000 + 1):
        assert table.get(chunk, ["value"])["value"].to_pylist() == list(chunk + 1)
    print(f"{len(keys)} edits survive, {format_latencies(latencies_s)}")


def measure_backfill(cluster, options):
    batches = np.array_split(np.arange(options.row_count), options.row_count // options.batch_size)
    vectors = build_vectors(len(batches[0]), 0)
    new_vectors = build_vectors(len(batches[0]), 1)
    schema = pa.schema({"id": pa.int64(), "value": pa.int64(), "vector": vectors.type})
    rows = (pa.record_batch([keys, keys * 0, vectors[: len(keys)]], schema) for keys in batches)
    table = pennon.connect(cluster.url, cluster.api_key).create_table(
        "memories", pa.RecordBatchReader.from_batches(schema, rows), "id"
    )
    if options.is_shuffled:
        batches = np.array_split(
            np.random.default_rng(0).permutation(options.row_count), len(batches)
        )

    def update_batch(keys):
        rows = pa.table({"id": keys, "vector_2": new_vectors[: len(keys)]})
        table.update(pa.Table.from_batches(rows.to_batches(MAX_RECORD_BATCH_ROW_COUNT)))

    with edit_in_background(cluster, table, options.row_count):
        table.add_columns(pa.field("vector_2", vectors.type))
        started_at = time.monotonic()
        with ThreadPoolExecutor(options.thread_count) as executor:
            list(executor.map(update_batch, batches))
        print(f"{options.row_count / (time.monotonic() - started_at):.0f} rows/s")
    for keys in batches[:: len(batches) // 20 + 1]:
        stored = table.get(keys[:5000], ["vector_2"])["vector_2"].combine_chunks()
        assert stored.flatten() == new_vectors[: len(stored)].flatten()


def measure_registration(cluster, options):
    plain_table, keys = PlainTable(cluster, "existing/memories.lance"), np.arange(options.row_count)
    plain_table.write(pa.table({"id": keys, "value": keys * 0}), "create")
    data_files = plain_table.list_objects("data/")
    database = pennon.connect(cluster.url, cluster.api_key)
    for primary_key in [None, "id"]:
        started_at = time.monotonic()
        table = database.register_table("memories", plain_table.uri, primary_key)
        print(f"registered with key {primary_key} in {time.monotonic() - started_at:.2f} s")
        assert plain_table.list_objects("data/") == data_files
        if primary_key is None:
            RemoteTable(cluster.api, "memories").post("deregister")
    with edit_in_background(cluster, table, options.row_count):
        for _ in range(20):
            time.sleep(options.duration_s / 20)
            print(table.describe().fragment_count, end=" ", flush=True)
        print("fragments")


def print_commit_stages(cluster):
    commit_count = cluster.sum_metric("pennon_commit_seconds_count")
    for stage in ["queue", "barrier", "keys", "upload", "catalog", "feed", "other"]:
        duration_s = cluster.sum_metric(f'pennon_commit_stage_seconds_sum{{stage="{stage}"')
        print(f"{stage} {1000 * duration_s / commit_count:.1f} ms", end=", ")
    print("in a mean commit")


WORKLOADS = {
    "update": measure_hot_edits,
    "increment": measure_hot_edits,
    "backfill": measure_backfill,
    "register": measure_registration,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--row-count", type=int, default=ROW_COUNT)
    parser.add_argument("--key-count", type=int, default=1, help="the rows of one commit")
    parser.add_argument("--batch-size", type=int, default=1000, help="the rows of one backfill")
    parser.add_argument("--thread-count", type=int, default=8, help="the concurrent backfills")
    parser.add_argument("--shuffle", action="store_true", dest="is_shuffled")
    parser.add_argument("--duration-s", type=float, default=15)
    parsed_options, dev_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *dev_arguments) as running_cluster,
    ):
        WORKLOADS[parsed_options.workload](running_cluster, parsed_options)
        print_commit_stages(running_cluster)
