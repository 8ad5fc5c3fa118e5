"""Compares the CPU time of a fetch in Python with that of redis-py's MGET of the same bytes.

It starts its own `pennon dev` and `valkey-server`, and needs Python 3.11, redis and hiredis. Each
line has the microseconds of the process's CPU time for one fetch, as the median of alternating
rounds. In brackets is the ratio of fetches per CPU-second to the peer's. Pennon returns a
`pyarrow.Table`, and the peer undecoded bytes. The HTTP client is `http.client`, without asyncio.
"""

import argparse
import asyncio
import http.client
import json
import random
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import pyarrow as pa
import redis
import redis.asyncio
import tomllib

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster, start_cluster, wait_until

TABLE_ROW_COUNT = 2000
MAX_IN_FLIGHT_BYTES = 512 << 20
CONCURRENCY = {"sync": 1, "asyncio": 1, "tasks": 64, "threads": 8}
OPERATIONS = ["take", "get", "latest_take", "latest_get", "http_take"]
Fetch = Callable[[Any], Any]


@dataclass
class Dataset:
    name: str
    rows: pa.Table
    values: list[bytes]
    """The bytes of each row, which the peer stores."""


def build_dataset(row_bytes: int) -> Dataset:
    """Three quarters of a row are a vector."""
    generator, dimension = np.random.default_rng(), row_bytes * 3 // 16
    vectors = generator.random((TABLE_ROW_COUNT, dimension), dtype=np.float32)
    keys = [f"{row_bytes}-{generator.bytes(6).hex()}" for _ in vectors]
    texts = [generator.bytes((row_bytes // 4 - len(key)) // 2).hex() for key in keys]
    vector_column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), dimension)
    rows = pa.table({"id": keys, "text": texts, "vector": vector_column})
    parts = zip(keys, texts, vectors, strict=True)
    values = [(key + text).encode() + vector.tobytes() for key, text, vector in parts]
    return Dataset(f"rows_{row_bytes}", rows, values)


@contextmanager
def start_valkey(directory: Path, ca_file: str | None) -> Iterator[dict[str, Any]]:
    """Yields the options of a client. With TLS, it has a cache node's certificate."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options: dict[str, Any] = {"host": "127.0.0.1", "port": port}
    arguments = ["--port", str(port)]
    if ca_file:
        tls = tomllib.loads(next(directory.glob("data/cache*.toml")).read_text())["tls"]
        arguments = ["--port", "0", "--tls-port", str(port), "--tls-auth-clients", "no"]
        arguments += ["--tls-cert-file", tls["certificate_file"]]
        arguments += ["--tls-key-file", tls["private_key_file"]]
        options |= {"ssl": True, "ssl_ca_certs": ca_file}
    program = shutil.which("valkey-server") or sys.exit("valkey-server is not on the PATH")
    command = [program, "--bind", "127.0.0.1", "--save", "", "--dir", directory, *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:

        def is_listening() -> bool:
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", port)) == 0

        try:
            wait_until(is_listening, "Valkey listens")
            yield options
        finally:
            process.terminate()


def build_http_take(cluster: Cluster, name: str, table_id: int, version: int) -> Fetch:
    ca_file, state = cluster.ready.get("ca_file"), threading.local()
    address, headers = cluster.url.partition("//")[2], {"x-api-key": cluster.api_key}

    def take_rows(row_ids: list[int]) -> pa.Table:
        if not hasattr(state, "connection"):
            context = ssl.create_default_context(cafile=ca_file) if ca_file else None
            state.connection = (
                http.client.HTTPSConnection(address, context=context)
                if context
                else http.client.HTTPConnection(address)
            )
        body = json.dumps({"row_ids": row_ids, "table_id": table_id, "version": version}).encode()
        state.connection.request("POST", f"/v1/table/{name}/take", body, headers)
        return pa.ipc.open_stream(state.connection.getresponse().read()).read_all()

    return take_rows


def list_fetches(table: Any, snapshot: Any, peer: Any) -> dict[str, Fetch]:
    return {
        "peer": peer.mget,
        "take": snapshot.take,
        "get": snapshot.get,
        "latest_take": table.take,
        "latest_get": table.get,
    }


def run_fetches(fetch: Fetch, requests: list[Any], deadline: float) -> int:
    count = 0
    while not count or time.monotonic() < deadline:
        request = requests[count % len(requests)]
        assert len(fetch(request)) == len(request)
        count += 1
    return count


async def run_async_fetches(fetch: Fetch, requests: list[Any], deadline: float) -> int:
    count = 0
    while not count or time.monotonic() < deadline:
        request = requests[count % len(requests)]
        assert len(await fetch(request)) == len(request)
        count += 1
    return count


async def gather_counts(coroutines: list[Awaitable[int]]) -> int:
    return sum(await asyncio.gather(*coroutines))


class Runner:
    """The clients of one mode."""

    def __init__(self, mode: str, cluster: Cluster, peer_options: dict[str, Any], name: str):
        self.concurrency = CONCURRENCY[mode]
        self.loop = asyncio.new_event_loop() if mode in ("asyncio", "tasks") else None
        self.executor = ThreadPoolExecutor(self.concurrency)
        connect = pennon.connect_async if self.loop else pennon.connect
        ca_file = cluster.ready.get("ca_file")
        database = self.resolve(connect(cluster.url, cluster.api_key, ca_file=ca_file))
        table = self.resolve(database.open_table(name))
        snapshot = self.resolve(table.snapshot())
        self.peer = (redis.asyncio.Redis if self.loop else redis.Redis)(**peer_options)
        self.fetches = list_fetches(table, snapshot, self.peer)
        if not self.loop:
            table_id = table.describe().table_id
            self.fetches["http_take"] = build_http_take(cluster, name, table_id, snapshot.version)

    def resolve(self, result: Any) -> Any:
        return self.loop.run_until_complete(result) if self.loop else result

    def close(self) -> None:
        self.resolve(self.peer.aclose() if self.loop else self.peer.close())
        self.executor.shutdown()
        if self.loop:
            self.loop.close()

    def measure_cpu_us(self, fetch: Fetch, requests: list[Any], duration_s: float) -> float:
        shares = [requests[index :: self.concurrency] for index in range(self.concurrency)]
        deadline, start_cpu_s = time.monotonic() + duration_s, time.process_time()
        if self.loop:
            count = self.resolve(
                gather_counts([run_async_fetches(fetch, it, deadline) for it in shares])
            )
        else:
            count = sum(self.executor.map(lambda it: run_fetches(fetch, it, deadline), shares))
        return 1e6 * (time.process_time() - start_cpu_s) / count


def compare_clients(
    runner: Runner, dataset: Dataset, row_count: int, options: argparse.Namespace
) -> str:
    row_ids = [random.sample(range(TABLE_ROW_COUNT), row_count) for _ in range(256)]
    keys = dataset.rows["id"].to_pylist()
    key_lists = [[keys[index] for index in request] for request in row_ids]
    names = [name for name in ["peer", *options.operations] if name in runner.fetches]
    requests = {name: row_ids if name.endswith("take") else key_lists for name in names}
    samples: dict[str, list[float]] = {name: [] for name in names}
    for round_index in range(options.rounds + 1):
        for name in names:
            fetch = runner.fetches[name]
            result = runner.resolve(fetch(requests[name][round_index]))
            if name == "peer":
                assert result == [dataset.values[index] for index in row_ids[round_index]]
            else:
                expected = dataset.rows.take(row_ids[round_index])
                assert result.select(expected.column_names).cast(expected.schema).equals(expected)
            samples[name].append(runner.measure_cpu_us(fetch, requests[name], options.round_s))
    # The first round opens the connections.
    cpu_us = {name: median(values[1:]) for name, values in samples.items()}
    peer_us = cpu_us.pop("peer")
    cells = (f"{name} {it:.0f} ({peer_us / it:.2f})" for name, it in cpu_us.items())
    return "  ".join([f"peer {peer_us:.0f}", *cells])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-bytes", type=int, nargs="+", default=[200, 4096, 50_000])
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 10, 1000])
    parser.add_argument("--modes", nargs="+", choices=CONCURRENCY, default=list(CONCURRENCY))
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=OPERATIONS)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--round-s", type=float, default=0.2)
    options = parser.parse_args()
    assert redis.utils.HIREDIS_AVAILABLE, "the peer needs hiredis"
    arguments = ["--catalog-nodes=1", "--cache-nodes=2", *(["--tls"] if options.tls else [])]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *arguments) as cluster,
        start_valkey(Path(directory), cluster.ready.get("ca_file")) as peer_options,
    ):
        ca_file = cluster.ready.get("ca_file")
        database = pennon.connect(cluster.url, cluster.api_key, ca_file=ca_file)
        for row_bytes in options.row_bytes:
            dataset = build_dataset(row_bytes)
            database.create_table(dataset.name, dataset.rows, "id").snapshot().prefetch()
            keys = dataset.rows["id"].to_pylist()
            redis.Redis(**peer_options).mset(dict(zip(keys, dataset.values, strict=True)))
            for mode in options.modes:
                runner = Runner(mode, cluster, peer_options, dataset.name)
                for row_count in options.rows:
                    if row_count * row_bytes * runner.concurrency <= MAX_IN_FLIGHT_BYTES:
                        line = compare_clients(runner, dataset, row_count, options)
                        print(f"{row_count:4} x {row_bytes:5} B {mode:8}{line}", flush=True)
                runner.close()


if __name__ == "__main__":
    main()
