"""Measures what the Python client adds to the Rust client's take of 10 rows of 4.3 KB.

With the variables that `pennon dev` prints, run:

    cargo build --release -p pennon-client --example time_take
    python python/benchmarks/take_overhead.py target/release/examples/time_take
"""

import asyncio
import random
import subprocess
import sys
import time
from statistics import median

import pyarrow as pa

import pennon

TABLE_NAME = "take_overhead"
ROW_COUNT = 10_000
TAKE_COUNT = 2_000
ROUND_COUNT = 9


def choose_row_ids() -> list[pa.ChunkedArray]:
    """In the form that a pylance search returns."""
    samples = (random.sample(range(ROW_COUNT), 10) for _ in range(TAKE_COUNT))
    return [pa.chunked_array([row_ids], pa.uint64()) for row_ids in samples]


def time_rust() -> float:
    command = [sys.argv[1], TABLE_NAME, str(ROW_COUNT), str(TAKE_COUNT)]
    return float(subprocess.check_output(command))


def time_sync() -> float:
    snapshot, latencies_s = pennon.connect().open_table(TABLE_NAME).snapshot(), []
    for row_ids in choose_row_ids():
        started_at = time.perf_counter()
        snapshot.take(row_ids)
        latencies_s.append(time.perf_counter() - started_at)
    return median(latencies_s) * 1e6


async def time_asyncio() -> float:
    table = await (await pennon.connect_async()).open_table(TABLE_NAME)
    snapshot, latencies_s = await table.snapshot(), []
    for row_ids in choose_row_ids():
        started_at = time.perf_counter()
        await snapshot.take(row_ids)
        latencies_s.append(time.perf_counter() - started_at)
    return median(latencies_s) * 1e6


def main() -> None:
    database = pennon.connect()
    row = {"vector": [0.5] * 768, "text": "t" * 1100, "metadata": "m" * 128}
    database.create_table(TABLE_NAME, [{"id": key} | row for key in range(ROW_COUNT)], "id")
    try:
        rounds = [
            (time_rust(), time_sync(), asyncio.run(time_asyncio())) for _ in range(ROUND_COUNT)
        ]
    finally:
        database.drop_table(TABLE_NAME)
    for index, name in enumerate(["Rust", "Python", "Python asyncio"]):
        latency_us = median(latencies[index] for latencies in rounds)
        added_us = [latencies[index] - latencies[0] for latencies in rounds]
        spread = f"{min(added_us):.0f} to {max(added_us):.0f}"
        print(f"{name:15}{latency_us:4.0f} µs, {median(added_us):+.0f} µs ({spread})")


if __name__ == "__main__":
    main()
