"""A sharded table that exceeds the caches, and the detection of requests that wait on idle nodes."""

import json
import time
from concurrent.futures import wait

import numpy as np
import psutil
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, wait_until

ROW_COUNT, BATCH_ROW_COUNT = 1_200_000, 100_000
# A cycle of delegated loads lasts for 20 s, and one of key locks for 120 s.
STALL_S, MEASUREMENT_S, MAX_IDLE_CPU_S = 12, 3, 1.0
generator = np.random.default_rng(5)


def format_keys(indexes):
    return pa.array([f"k{index}" for index in indexes])


def draw_indexes(count, end=ROW_COUNT * 3 // 2):
    return np.unique(generator.integers(0, end, count))


def build_rows(indexes):
    values = generator.integers(0, 2**40, len(indexes))
    return pa.table({"id": format_keys(indexes), "a": indexes, "b": values, "c": indexes * 3})


class ShardedCluster(Cluster):
    """Four cache nodes."""

    def __init__(self):
        sizes = ["--memory-bytes", "192MiB", "--disk-bytes", "128MiB"]
        super().__init__("--catalog-nodes", 1, "--cache-nodes", 4, *sizes, *FAST_STORE)

    def list_primary_ids(self):
        """The primary of each shard of `t`."""
        entries = json.loads(self.cli("placement", "t", "--json").stdout)
        return [entry["node_id"] for entry in entries if entry["role"] == "primary"]

    def create_sharded_table(self, database):
        table = database.create_table("t", build_rows(np.arange(10)), "id")
        for start in range(10, ROW_COUNT, BATCH_ROW_COUNT):
            table.append(build_rows(np.arange(start, start + BATCH_ROW_COUNT)))
        assert wait_until(lambda: len(set(self.list_primary_ids())) > 1, 90), "t was not split"

    def measure_cpu_seconds(self):
        return sum(sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in self.caches)

    def find_stall(self, futures):
        """Waits for `futures`, which are by name. Describes those that wait while the nodes are idle."""
        started_at = time.monotonic()
        if not wait(futures.values(), STALL_S).not_done:
            return None
        while True:
            start_cpu_s = self.measure_cpu_seconds()
            pending = wait(futures.values(), MEASUREMENT_S).not_done
            if not pending:
                return None
            if self.measure_cpu_seconds() - start_cpu_s < MAX_IDLE_CPU_S:
                names = [name for name, future in futures.items() if future in pending]
                return f"{names} waited on idle nodes after {time.monotonic() - started_at:.0f} s"
