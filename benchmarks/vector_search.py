"""Measures `search` on an IVF_SQ index beside small upserts, against pylance and Faiss.

It starts its own `pennon dev` with an indexer, and prints one JSON line for each phase. A million
rows of 768 dimensions need about 25 GB of RAM and 8 GB of disk. It needs `faiss-cpu` and `psutil`,
and with `--text-file` also examples/requirements.txt.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import lance
import numpy as np
import psutil
import pyarrow as pa

import pennon

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(REPOSITORY_ROOT / "tests"), str(REPOSITORY_ROOT / "examples")]

from cluster import BINARY, Cluster, RemoteTable, run_indexer, start_cluster, wait_until  # noqa: E402

TABLE_NAME, COLUMNS, K = "memories", ["id", "text", "metadata"], 10
DIMENSION, CENTER_COUNT, USER_COUNT = 768, 1000, 2000
BATCH_ROW_COUNT, RECALL_QUERY_COUNT, SPARE_VECTOR_COUNT = 10_000, 300, 4000
SEARCHES_PER_PROCESS_S, SATURATING_TASK_COUNT = 400, 64
# With much less, the table is sharded.
MEMORY_BYTES_PER_ROW, BASE_MEMORY_BYTES = 16_000, 1 << 30
COUNTERS = [
    "search_scanned_entries",
    "search_scanned_vectors",
    "search_compared_rows",
    "search_block_loads",
    "refused_searches",
    "forwarded_fetches",
]


def generate_vectors(count: int, generator: np.random.Generator) -> np.ndarray:
    """Unit vectors around random centers."""
    centers = np.random.default_rng(0).standard_normal((CENTER_COUNT, DIMENSION), np.float32)
    vectors = centers[generator.integers(CENTER_COUNT, size=count)]
    vectors += 0.6 * generator.standard_normal((count, DIMENSION), np.float32)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def embed_text(path: Path, max_count: int) -> np.ndarray:
    """In random order. The vectors are kept in a file beside the text, for the next run."""
    from sentences import Embedder, embed_rows, split_sentences

    generator, vector_file = np.random.default_rng(0), path.with_suffix(f".{max_count}.npy")
    if not vector_file.exists():
        sentences = split_sentences(path.read_text())
        sentences = [sentences[it] for it in generator.permutation(len(sentences))[:max_count]]
        # A batch is padded to its longest sentence.
        vectors = convert_vectors(embed_rows(Embedder(), sorted(sentences, key=len))["vector"])
        np.save(vector_file, generator.permutation(vectors))
    return np.load(vector_file)


def convert_vectors(column: pa.ChunkedArray) -> np.ndarray:
    return column.combine_chunks().flatten().to_numpy().reshape(len(column), -1)


def build_rows(keys: Any, vectors: np.ndarray, generator: np.random.Generator) -> pa.Table:
    words = generator.integers(20_000, size=(len(keys), 50)).tolist()
    users = generator.integers(USER_COUNT, size=len(keys))
    return pa.table(
        {
            "id": pa.array(keys, pa.int64()),
            "text": [" ".join(f"w{word}" for word in row) for row in words],
            "metadata": [{"user_id": f"u{user}", "score": user / USER_COUNT} for user in users],
            "vector": pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1]),
        }
    )


def run_at_rate(
    connection: tuple[str, str],
    rate: float,
    is_finished: Callable[[], bool],
    send_request: Callable[[pennon.AsyncTable, int], Awaitable[object]],
) -> tuple[list[float], Counter[str]]:
    """Returns each request's latency from the time at which it was due, and the errors."""
    latencies_s: list[float] = []
    errors: Counter[str] = Counter()

    async def time_request(table: pennon.AsyncTable, number: int, due_at: float) -> None:
        try:
            await send_request(table, number)
        except pennon.PennonError as error:
            errors[error.kind] += 1
        latencies_s.append(time.perf_counter() - due_at)

    async def send_requests() -> None:
        table = await (await pennon.connect_async(*connection)).open_table(TABLE_NAME)
        started_at = time.perf_counter()
        async with asyncio.TaskGroup() as tasks:
            for number in itertools.takewhile(lambda _: not is_finished(), itertools.count()):
                due_at = started_at + number / rate
                # The event loop's timers are up to 1 ms late, so a request may start early instead.
                await asyncio.sleep(due_at - time.perf_counter() - 0.001)
                tasks.create_task(time_request(table, number, min(due_at, time.perf_counter())))

    asyncio.run(send_requests())
    return latencies_s, errors


def write_rows(
    connection: tuple[str, str], rate: float, row_count: int, vectors: np.ndarray, stop_file: Path
) -> tuple[list[float], Counter[str]]:
    """Each commit edits one row and adds one."""
    generator = np.random.default_rng(2)

    def upsert_rows(table: pennon.AsyncTable, number: int) -> Awaitable[object]:
        keys = [generator.integers(row_count), row_count + number]
        pair = vectors[generator.integers(len(vectors), size=2)]
        pair += generator.normal(0, 0.3 / vectors.shape[1] ** 0.5, pair.shape)
        return table.upsert(build_rows(keys, pair, generator))

    return run_at_rate(connection, rate, stop_file.exists, upsert_rows)


def send_searches(
    connection: tuple[str, str],
    rate: float,
    end_time: float,
    queries: np.ndarray,
    nprobes: int | None,
) -> tuple[list[float], Counter[str]]:
    async def search_table(table: pennon.AsyncTable, number: int) -> None:
        hits = await table.search(
            queries[number % len(queries)], K, columns=COLUMNS, nprobes=nprobes
        )
        assert hits.num_rows == K

    return run_at_rate(connection, rate, lambda: time.time() > end_time, search_table)


def saturate_searches(connection: tuple[str, str], queries: np.ndarray, stop_file: Path) -> int:
    """Returns the number of answers. Each scans all rows, so few processes saturate nodes."""

    async def repeat_searches(table: pennon.AsyncTable) -> int:
        answer_count = 0
        while not stop_file.exists():
            with suppress(pennon.UnavailableError):
                await table.search(
                    queries[answer_count % len(queries)], columns=COLUMNS, nprobes=sys.maxsize
                )
                answer_count += 1
        return answer_count

    async def run_tasks() -> int:
        table = await (await pennon.connect_async(*connection)).open_table(TABLE_NAME)
        return sum(
            await asyncio.gather(*(repeat_searches(table) for _ in range(SATURATING_TASK_COUNT)))
        )

    return asyncio.run(run_tasks())


def report(phase: str, **figures: Any) -> None:
    rounded = {
        name: float(f"{it:.4g}") if isinstance(it, float) else it for name, it in figures.items()
    }
    print(json.dumps({"phase": phase} | rounded, separators=(",", ":")), flush=True)


def summarize_latencies(latencies_s: list[float]) -> dict[str, float]:
    p50, p99 = np.percentile(latencies_s, [50, 99]) * 1000
    return {"p50_ms": p50, "p99_ms": p99, "max_ms": max(latencies_s) * 1000}


def compute_recall(found_keys: Any, expected_keys: np.ndarray) -> float:
    pairs = zip(found_keys, expected_keys.tolist(), strict=True)
    return float(np.mean([len(set(found) & set(expected)) / K for found, expected in pairs]))


class Benchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments = cluster, arguments
        self.connection = (cluster.url, cluster.api_key)
        self.nodes = [psutil.Process(node["pid"]) for node in cluster.get_nodes("cache")]

    def load_table(self) -> None:
        """The queries and the writer's vectors have the rows' distribution."""
        generator, self.row_count = np.random.default_rng(1), self.arguments.rows
        if self.arguments.text_file:
            vectors = embed_text(self.arguments.text_file, self.row_count + SPARE_VECTOR_COUNT)
            spare_vectors, vectors = np.split(vectors, [SPARE_VECTOR_COUNT])
            self.row_count = len(vectors)
        else:
            spare_vectors, vectors = generate_vectors(SPARE_VECTOR_COUNT, generator), None
        self.queries, self.written_vectors = np.split(spare_vectors, 2)
        database = pennon.connect(*self.connection)
        if TABLE_NAME in database.list_tables():
            self.table = database.open_table(TABLE_NAME)
        else:
            schema = build_rows([0], self.queries[:1], generator).schema
            self.table = database.create_table(TABLE_NAME, schema, primary_key="id")
            self.fill_table(vectors, generator)
        assert self.table.describe().row_count >= self.row_count, "--data-dir has too few rows"
        self.table.snapshot().prefetch()
        if all(index.is_pending for index in self.table.list_indexes()):
            self.build_index()
        started_at = time.time()
        self.search_snapshot(self.table.snapshot(), self.queries[0])
        report("first search", duration_s=time.time() - started_at)

        def is_index_loaded() -> bool:
            load_count = self.cluster.sum_metric("pennon_search_block_loads_total")
            self.run_agent_loop(2, lambda _: None)
            return self.cluster.sum_metric("pennon_search_block_loads_total") == load_count

        wait_until(is_index_loaded, "the index is loaded")

    def fill_table(self, vectors: np.ndarray | None, generator: np.random.Generator) -> None:
        for start in range(0, self.row_count, BATCH_ROW_COUNT):
            keys = np.arange(start, min(start + BATCH_ROW_COUNT, self.row_count))
            batch = generate_vectors(len(keys), generator) if vectors is None else vectors[keys]
            self.table.append(build_rows(keys, batch, generator))

    def build_index(self) -> None:
        started_at, partition_count = (
            time.time(),
            self.arguments.partitions or int(self.row_count**0.5),
        )
        self.table.create_index("vector", "IVF_SQ", metric="cosine", num_partitions=partition_count)
        wait_until(lambda: not self.table.list_indexes()[0].is_pending, "the index is built", 1800)
        build_s = time.time() - started_at
        report("index", rows=self.row_count, partitions=partition_count, build_s=build_s)

    def search_snapshot(
        self, snapshot: pennon.Snapshot, query: np.ndarray, where: str | None = None
    ) -> pa.Table:
        return snapshot.search(
            query, K, columns=COLUMNS, where=where, nprobes=self.arguments.nprobes
        )

    def read_cpu_s(self) -> float:
        return sum(sum(node.cpu_times()[:2]) for node in self.nodes)

    def read_search_cpu_s(self) -> float:
        """That of the search threads alone."""
        paths = [path for node in self.nodes for path in Path(f"/proc/{node.pid}/task").iterdir()]
        total_ns = 0
        for path in paths:
            with suppress(OSError):
                if (path / "comm").read_text().startswith("search"):
                    total_ns += int((path / "schedstat").read_text().split()[0])
        return total_ns / 1e9

    def run_agent_loop(
        self, duration_s: float, build_filter: Callable[[int], str | None]
    ) -> dict[str, float]:
        latencies_s, end_time = [], time.time() + duration_s
        for number in itertools.takewhile(lambda _: time.time() < end_time, itertools.count()):
            query, started_at = self.queries[number % len(self.queries)], time.perf_counter()
            self.search_snapshot(self.table.snapshot(), query, build_filter(number))
            latencies_s.append(time.perf_counter() - started_at)
        return summarize_latencies(latencies_s)

    def measure_agent_loop(self) -> None:
        windows = [self.run_agent_loop(self.arguments.loop_s / 4, lambda _: None) for _ in range(4)]
        report(
            "agent loop", **{name: [round(it[name], 1) for it in windows] for name in windows[0]}
        )
        report(
            "filter of 0.05%",
            **self.run_agent_loop(3, lambda it: f"metadata.user_id = 'u{it % USER_COUNT}'"),
        )
        report("filter of 50%", **self.run_agent_loop(3, lambda _: "metadata.score < 0.5"))

    def measure_load(self, executor: ProcessPoolExecutor, process_count: int) -> None:
        """The CPU time is that of all cache nodes, less what they take for the writes alone."""
        rate, duration_s = self.arguments.rate, self.arguments.load_s

        def run_load(duration_s: float) -> list[tuple[list[float], Counter[str]]]:
            end_time, nprobes = time.time() + duration_s, self.arguments.nprobes
            loads = [
                executor.submit(
                    send_searches, self.connection, rate / process_count, end_time, queries, nprobes
                )
                for queries in np.array_split(self.queries, process_count)
            ]
            return [load.result() for load in loads]

        def read_counters() -> np.ndarray:
            counts = [self.cluster.sum_metric(f"pennon_{name}_total") for name in COUNTERS]
            return np.array([self.read_cpu_s(), self.read_search_cpu_s(), *counts])

        cpu_s = self.read_cpu_s()
        time.sleep(5)
        write_cores = (self.read_cpu_s() - cpu_s) / 5
        run_load(5)
        counters, results = read_counters(), run_load(duration_s)
        cpu_s, search_cpu_s, *counts = (read_counters() - counters).tolist()
        entry_count, vector_count, row_count, load_count, refusal_count, forwarded_count = counts
        latencies_s = [latency for result in results for latency in result[0]]
        count, index = len(latencies_s), self.table.list_indexes()[0]
        report(
            "load",
            per_s=count / duration_s,
            **summarize_latencies(latencies_s),
            errors=sum((result[1] for result in results), Counter()),
            refusals=int(refusal_count),
            cpu_ms=(cpu_s - write_cores * duration_s) / count * 1000,
            search_cpu_ms=search_cpu_s / count * 1000,
            entries=entry_count / count,
            vectors=vector_count / count,
            rows=row_count / count,
            block_loads=int(load_count),
            segments=index.segment_count,
            unindexed=index.unindexed_row_count,
            fragments=self.table.describe().fragment_count,
            shard_fetches=forwarded_count / count,
        )

    def run_workload(self, executor: ProcessPoolExecutor, stop_file: Path) -> None:
        urls = ",".join(node["url"] for node in self.cluster.get_nodes("cache"))
        command = [BINARY, "bench", "run", "--url", urls, "--api-key", self.cluster.api_key]
        loads = [
            executor.submit(saturate_searches, self.connection, it, stop_file)
            for it in np.split(self.queries, 2)
        ]
        started_at, cpu_s = time.time(), self.read_search_cpu_s()
        try:
            result = subprocess.run(
                [*command, *shlex.split(self.arguments.workload)], stdout=subprocess.PIPE, text=True
            )
        finally:
            stop_file.touch()
        duration_s = time.time() - started_at
        print(*result.stdout.splitlines()[-8:], sep="\n")
        report(
            "workload",
            passed=result.returncode == 0,
            searches_per_s=sum(load.result() for load in loads) / duration_s,
            search_cores=(self.read_search_cpu_s() - cpu_s) / duration_s,
        )

    def find_nearest_keys(
        self, dataset: lance.LanceDataset, visit: Callable[[np.ndarray, np.ndarray], object]
    ) -> np.ndarray:
        """By brute force. `visit` gets the row ids and the unit vectors of each batch."""
        queries = self.queries[:RECALL_QUERY_COUNT]
        best_ids, best_scores = (
            np.zeros((len(queries), K), np.int64),
            np.full((len(queries), K), -2.0),
        )
        for batch in dataset.to_batches(columns=["vector"], with_row_id=True):
            vectors, row_ids = (
                convert_vectors(pa.chunked_array([batch["vector"]])),
                batch["_rowid"].to_numpy().astype(np.int64),
            )
            vectors = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
            visit(row_ids, vectors)
            scores = np.hstack([best_scores, queries @ vectors.T])
            ids = np.hstack([best_ids, np.broadcast_to(row_ids, (len(queries), len(row_ids)))])
            order = np.argpartition(-scores, K)[:, :K]
            best_ids, best_scores = (
                np.take_along_axis(ids, order, 1),
                np.take_along_axis(scores, order, 1),
            )
        return best_ids

    def measure_recall(self) -> None:
        snapshot = self.table.snapshot()
        with snapshot.retain_version():
            found = [
                self.search_snapshot(snapshot, it)["_rowid"].to_pylist()
                for it in self.queries[:RECALL_QUERY_COUNT]
            ]
            expected = self.find_nearest_keys(snapshot.to_lance(), lambda *_: None)
        report("recall beside writes", recall=compute_recall(found, expected))

    def compare_engines(self, probe_counts: list[int]) -> None:
        """With no writer and one segment. pylance and Faiss return row ids, and do not refine."""
        import faiss

        remote_table = RemoteTable(self.cluster.api, TABLE_NAME)
        remote_table.open_lance().optimize.optimize_indices(num_indices_to_merge=100)
        dataset = lance.dataset(
            index_cache_size_bytes=8 << 30, **remote_table.get_lance_arguments()
        )
        centroids = convert_vectors(
            pa.chunked_array([dataset.get_ivf_model("vector_idx").centroids])
        )
        quantizer = faiss.IndexFlatL2(centroids.shape[1])
        quantizer.add(centroids)
        index = faiss.IndexIVFScalarQuantizer(
            quantizer,
            *centroids.shape[::-1],
            faiss.ScalarQuantizer.QT_8bit_uniform,
            faiss.METRIC_L2,
            False,
        )
        index.train(self.written_vectors)
        expected = self.find_nearest_keys(
            dataset, lambda ids, vectors: index.add_with_ids(vectors, ids)
        )
        faiss.omp_set_num_threads(1)
        snapshot = self.table.snapshot(dataset.version)

        def search_lance(query: np.ndarray, nprobes: int) -> list[int]:
            nearest = {"column": "vector", "q": query, "k": K, "nprobes": nprobes}
            hits = dataset.to_table(columns=["_distance"], with_row_id=True, nearest=nearest)
            return hits["_rowid"].to_pylist()

        def search_faiss(query: np.ndarray, nprobes: int) -> list[int]:
            index.nprobe = nprobes
            return index.search(query[None], K)[1][0].tolist()

        def search_pennon(query: np.ndarray, nprobes: int | None) -> list[int]:
            return snapshot.search(query, K, columns=COLUMNS, nprobes=nprobes)["_rowid"].to_pylist()

        def measure_engine(search: Callable[..., list[int]], nprobes: int | None) -> list[float]:
            """The CPU time in ms, with that of the cache nodes for Pennon, and the recall."""

            def read_cpu_s() -> float:
                return time.process_time() + (self.read_cpu_s() if search is search_pennon else 0)

            cpu_s, found = read_cpu_s(), [search(query, nprobes) for query in self.queries[:1000]]
            cpu_ms = (read_cpu_s() - cpu_s) / len(found) * 1000
            return [
                round(cpu_ms, 2),
                round(compute_recall(found[:RECALL_QUERY_COUNT], expected), 3),
            ]

        engines = {"pennon": search_pennon, "pylance": search_lance, "faiss": search_faiss}
        for search in engines.values():
            measure_engine(search, max(probe_counts))
        for nprobes in probe_counts:
            figures = {name: measure_engine(search, nprobes) for name, search in engines.items()}
            report("CPU ms and recall", nprobes=nprobes, **figures)
        report("CPU ms and recall", nprobes=None, pennon=measure_engine(search_pennon, None))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--partitions", type=int, help="default: the square root of the row count")
    parser.add_argument("--nprobes", type=int)
    parser.add_argument("--rate", type=float, default=2000, help="searches a second")
    parser.add_argument("--commit-rate", type=float, default=200)
    parser.add_argument("--loop-s", type=float, default=60, help="the duration of the agent loop")
    parser.add_argument("--load-s", type=float, default=60, help="the duration of the load")
    parser.add_argument("--text-file", type=Path, help="embed its sentences with all-MiniLM-L6-v2")
    parser.add_argument("--data-dir", type=Path, help="keeps the table for the next run")
    parser.add_argument("--skip-engines", action="store_true")
    parser.add_argument(
        "--workload", help="only run `pennon bench run` with these arguments, beside searches"
    )
    parser.add_argument("--dev-arguments", default="", help="further ones for `pennon dev`")
    arguments = parser.parse_args()
    dev_arguments = shlex.split(arguments.dev_arguments)
    if "--memory-bytes" not in dev_arguments:
        dev_arguments += [
            "--memory-bytes",
            str(BASE_MEMORY_BYTES + MEMORY_BYTES_PER_ROW * arguments.rows),
        ]
    process_count = int(np.ceil(arguments.rate / SEARCHES_PER_PROCESS_S))
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.data_dir or Path(directory), *dev_arguments) as cluster,
        ProcessPoolExecutor(process_count + 1, multiprocessing.get_context("spawn")) as executor,
    ):
        benchmark, stop_file = Benchmark(cluster, arguments), Path(directory) / "stop"
        with run_indexer(cluster):
            benchmark.load_table()
            if arguments.workload:
                return benchmark.run_workload(executor, stop_file)
            writer = executor.submit(
                write_rows,
                benchmark.connection,
                arguments.commit_rate,
                benchmark.row_count,
                benchmark.written_vectors,
                stop_file,
            )
            try:
                benchmark.measure_agent_loop()
                benchmark.measure_load(executor, process_count)
                benchmark.measure_recall()
            finally:
                stop_file.touch()
            latencies_s, errors = writer.result()
            report(
                "writes", count=len(latencies_s), **summarize_latencies(latencies_s), errors=errors
            )
        if not arguments.skip_engines:
            # A merge would add to the CPU time of the cache nodes.
            with benchmark.table.pause_compaction():
                benchmark.compare_engines([arguments.nprobes] if arguments.nprobes else [5, 20])


if __name__ == "__main__":
    main()
