"""Exhaustive searches at pinned versions, compared with brute force beside writes and faults."""

import itertools
import os
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pytest
from cluster import run_indexer, start_cluster, wait_until
from node_process import read_metric, start_node, stop_node
from search_model import FILTERS, METRICS, Rows

import pennon

SEEDS = [int(seed) for seed in os.environ.get("PENNON_SEARCH_SEEDS", "1").split(",")]
DIMENSION, ROW_COUNT, PARTITION_COUNT = 24, 6000, 12
# A retraining changes the number of partitions.
MAX_PARTITION_COUNT = ROW_COUNT
READER_COUNT = 2
WRITES_PER_PHASE = 40


@dataclass(frozen=True)
class Layout:
    dev_arguments: tuple[str, ...] = ()
    padding_bytes: int = 0
    searches_per_phase: int = 150
    max_row_count: float = np.inf
    max_writes_per_search: float = np.inf


LAYOUTS = {
    "one_shard": Layout(),
    # The table exceeds a node, and fits the cluster's cache. An exact search reads all of it.
    "sharded": Layout(
        ("--cache-nodes", "4", "--memory-bytes", "192MiB", "--disk-bytes", "112MiB"),
        padding_bytes=20_000,
        searches_per_phase=40,
        max_row_count=ROW_COUNT,
        max_writes_per_search=2,
    ),
}


class Scenario:
    def __init__(self, cluster, seed, layout):
        self.seed, self.generator, self.layout = seed, np.random.default_rng(seed), layout
        urls = [node["url"] for node in cluster.get_nodes("cache")]
        database = pennon.connect(urls, api_key=cluster.api_key, read_timeout_s=60)
        rows = Rows.generate_rows(range(ROW_COUNT), DIMENSION, self.generator)
        data = self.convert_rows(rows)
        self.table = database.create_table("t", data.schema, primary_key="id")
        for batch in data.to_batches(200 if layout.padding_bytes else None):
            self.table.append(batch)
        # The version of each write, the rows after it, and a vector that it wrote or replaced.
        self.history = [(self.table.snapshot().version, rows, rows.vectors[0])]
        self.index_metric = "l2"
        self.counts = Counter()
        self.is_stopped = threading.Event()

    def convert_rows(self, rows):
        padding = [os.urandom(self.layout.padding_bytes) for _ in rows.keys]
        return rows.convert_to_arrow().append_column("padding", pa.array(padding, pa.binary()))

    def write_rows(self):
        generator, next_key = self.generator, ROW_COUNT
        while not self.is_stopped.is_set():
            if self.counts["writes"] > self.layout.max_writes_per_search * (
                1 + self.counts["searches"]
            ):
                self.is_stopped.wait(0.01)
                continue
            rows = self.history[-1][1]
            center = rows.vectors[generator.integers(len(rows.keys))]
            # More neighbors than a search first takes as candidates leave outdated index entries.
            count = generator.choice([1, 3, 150], p=[0.6, 0.3, 0.1])
            keys = rows.keys[np.argsort(rows.compute_distances(center, "l2"))[:count]]
            if generator.random() < 0.3 or len(rows.keys) > self.layout.max_row_count:
                version, rows = self.table.delete(keys=keys).version, rows.delete_keys(keys)
            else:
                keys, next_key = [*keys, *range(next_key, next_key + count)], next_key + count
                written = Rows.generate_rows(keys, DIMENSION, generator)
                # An `IVF_SQ` index clamps the values that exceed those of its training.
                written.vectors[:] *= generator.choice([1, 4], p=[0.9, 0.1])
                version = self.table.upsert(self.convert_rows(written)).version
                rows = rows.upsert_rows(written)
                center = center if generator.random() < 0.5 else written.vectors[0]
            self.history.append((version, rows, center))
            self.counts["writes"] += 1

    def check_searches(self, reader_index):
        generator = np.random.default_rng([self.seed, reader_index])
        while not self.is_stopped.is_set():
            age = min(generator.choice([1, 2, 10, 60]), len(self.history))
            position = len(self.history) - age
            version, rows, center = self.history[position]
            if age > 1:
                # The versions up to the next write are those of compactions and indexes.
                version = int(generator.integers(version, self.history[position + 1][0]))
            query = center + generator.normal(0, 0.05, DIMENSION).astype(np.float32)
            k, where = int(generator.choice([1, 10, 100])), generator.choice(list(FILTERS))
            metric = (
                self.index_metric if generator.random() < 0.8 else str(generator.choice(METRICS))
            )
            hits = self.table.snapshot(version).search(
                query, k, where=where, metric=metric, nprobes=MAX_PARTITION_COUNT
            )
            rows.check_hits(hits, query, k, metric, where)
            self.counts["searches"] += 1

    def build_index(self, index_type, metric):
        self.table.create_index("vector", index_type, metric=metric, num_partitions=PARTITION_COUNT)
        self.wait_for_index(lambda index: not index.is_pending, "the index is built")
        self.index_metric = metric

    def wait_for_index(self, condition, description):
        wait_until(
            lambda: self.check_tasks() or condition(self.table.list_indexes()[0]), description, 240
        )

    def check_tasks(self):
        for task in self.tasks:
            if task.done():
                task.result()

    def run_phase(self):
        search_count = self.layout.searches_per_phase
        goal = self.counts + Counter(searches=search_count, writes=WRITES_PER_PHASE)
        wait_until(lambda: self.check_tasks() or self.counts >= goal, "the phase has run", 240)


@pytest.mark.heavy
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("layout_name", LAYOUTS)
def test_exhaustive_search_equals_brute_force(tmp_path, seed, layout_name):
    layout = LAYOUTS[layout_name]
    with ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(
                tmp_path, "--store-set", "behavior.latency_ms=[2,20]", *layout.dev_arguments
            )
        )
        stack.enter_context(run_indexer(cluster))
        scenario, generator = (
            Scenario(cluster, seed, layout),
            np.random.default_rng([seed, READER_COUNT]),
        )
        executor = stack.enter_context(ThreadPoolExecutor(1 + READER_COUNT))
        stack.callback(scenario.is_stopped.set)
        scenario.tasks = [executor.submit(scenario.write_rows)]
        scenario.tasks += [
            executor.submit(scenario.check_searches, it) for it in range(READER_COUNT)
        ]
        restarted_nodes = stack.enter_context(ExitStack())
        nodes = cluster.get_nodes("cache")

        def count_events(name):
            return sum(read_metric(node, name) for node in nodes)

        scenario.run_phase()
        index_types = itertools.cycle(generator.permutation(["IVF_FLAT", "IVF_SQ"]).tolist())
        for node_index, metric in enumerate(generator.permutation(METRICS).tolist()):
            scenario.build_index(next(index_types), metric)
            entry_count = count_events("pennon_search_scanned_entries_total")
            scenario.wait_for_index(lambda index: index.segment_count > 1, "a segment is added")
            scenario.run_phase()
            assert count_events("pennon_search_scanned_entries_total") > entry_count
            assert layout_name != "sharded" or count_events("pennon_forwarded_fetches_total") > 0
            stop_node(nodes[node_index], signal.SIGKILL)
            scenario.run_phase()
            nodes[node_index] = restarted_nodes.enter_context(start_node(nodes[node_index]))
        stop_node(cluster.get_leader(), signal.SIGKILL)
        scenario.run_phase()
        scenario.table.drop_index("vector_idx")
        scenario.run_phase()
        scenario.is_stopped.set()
        for task in scenario.tasks:
            task.result()
        # Compactions have merged most of the writes' fragments.
        assert scenario.table.describe().fragment_count < scenario.counts["writes"] / 2
