"""Exhaustive searches at pinned versions, compared with brute force beside writes and faults."""

import itertools
import os
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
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
SEARCHES_PER_PHASE, WRITES_PER_PHASE = 150, 40


class Scenario:
    def __init__(self, cluster, seed):
        self.seed, self.generator = seed, np.random.default_rng(seed)
        urls = [node["url"] for node in cluster.get_nodes("cache")]
        database = pennon.connect(urls, api_key=cluster.api_key, read_timeout_s=60)
        rows = Rows.generate_rows(range(ROW_COUNT), DIMENSION, self.generator)
        self.table = database.create_table("t", rows.convert_to_arrow(), primary_key="id")
        # The version of each write, the rows after it, and a vector that it wrote or replaced.
        self.history = [(self.table.snapshot().version, rows, rows.vectors[0])]
        self.index_metric = "l2"
        self.counts = Counter()
        self.is_stopped = threading.Event()

    def write_rows(self):
        generator, next_key = self.generator, ROW_COUNT
        while not self.is_stopped.is_set():
            rows = self.history[-1][1]
            center = rows.vectors[generator.integers(len(rows.keys))]
            # More neighbors than a search first takes as candidates leave outdated index entries.
            count = generator.choice([1, 3, 150], p=[0.6, 0.3, 0.1])
            keys = rows.keys[np.argsort(rows.compute_distances(center, "l2"))[:count]]
            if generator.random() < 0.3:
                version, rows = self.table.delete(keys=keys).version, rows.delete_keys(keys)
            else:
                keys, next_key = [*keys, *range(next_key, next_key + count)], next_key + count
                written = Rows.generate_rows(keys, DIMENSION, generator)
                version = self.table.upsert(written.convert_to_arrow()).version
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
        goal = self.counts + Counter(searches=SEARCHES_PER_PHASE, writes=WRITES_PER_PHASE)
        wait_until(lambda: self.check_tasks() or self.counts >= goal, "the phase has run", 240)


@pytest.mark.heavy
@pytest.mark.parametrize("seed", SEEDS)
def test_exhaustive_search_equals_brute_force(tmp_path, seed):
    with ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(tmp_path, "--store-set", "behavior.latency_ms=[2,20]")
        )
        stack.enter_context(run_indexer(cluster))
        scenario, generator = Scenario(cluster, seed), np.random.default_rng([seed, READER_COUNT])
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
