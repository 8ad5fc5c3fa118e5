"""Clusters in three zones, traffic, faults and counters for the cases on load and placement."""

import collections
import concurrent.futures
import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time

import numpy as np
import pyarrow as pa
import requests
from support.harness import BINARY, MIB, Cluster

import pennon

DIMENSION = 768
ROW_BYTES = 4 * DIMENSION + 8


def start_cluster(node_count=6, disk_mib=256, memory_mib=256, zone_count=3, arguments=()):
    """The store has its default latency and no injected errors."""
    return Cluster(
        "--zones",
        zone_count,
        "--cache-nodes",
        node_count,
        "--disk-bytes",
        disk_mib * MIB,
        "--memory-bytes",
        memory_mib * MIB,
        "--store-set",
        "behavior.error_rate=0.0",
        *arguments,
    )


def connect_all(cluster, **options):
    return pennon.connect([node["url"] for node in cluster.caches], api_key=cluster.key, **options)


def build_rows(ids):
    ids = np.asarray(ids, dtype=np.int64)
    values = np.random.default_rng().random(len(ids) * DIMENSION, dtype=np.float32)
    return pa.table({"id": ids, "vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION)})


def create_tables(database, table_count, row_count, prefix="table", batch_row_count=2000):
    """Each row takes ROW_BYTES. Its key equals its row id."""

    def create_table(index):
        table = database.create_table(
            f"{prefix}{index:04}",
            build_rows(range(min(row_count, batch_row_count))),
            primary_key="id",
        )
        for first_id in range(batch_row_count, row_count, batch_row_count):
            table.append(build_rows(range(first_id, min(row_count, first_id + batch_row_count))))
        return table

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return list(pool.map(create_table, range(table_count)))


def read_metrics(node):
    """Sums each metric over its labels. It is empty if the node does not answer."""
    values = collections.Counter()
    with contextlib.suppress(requests.RequestException):
        for line in requests.get(
            f"http://{node['metrics_address']}/metrics", timeout=1
        ).text.splitlines():
            if line and not line.startswith("#"):
                values[line.split("{")[0].split(" ")[0].removeprefix("pennon_")] += float(
                    line.split()[-1]
                )
    return values


def sum_metric(nodes, name):
    return sum(read_metrics(node)[name] for node in nodes)


def read_store_counters(cluster):
    store = cluster.ready["store"]
    headers = {"Authorization": f"Bearer {store['secret_access_key']}"}
    return requests.get(
        f"{store['endpoint']}/_control/counters", headers=headers, timeout=20
    ).json()


def run_json_command(cluster, *arguments, nodes=None):
    urls = ",".join(node["url"] for node in nodes or cluster.caches)
    environment = {**os.environ, "PENNON_URL": urls, "PENNON_API_KEY": cluster.key}
    result = subprocess.run(
        [BINARY, *arguments, "--json"], env=environment, capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def list_replicas(cluster, nodes=None):
    """The replicas of each table, the primary first."""
    return {row["name"]: row["nodes"] for row in run_json_command(cluster, "tables", nodes=nodes)}


def get_uncached_table_counts(cluster, nodes=None):
    return {
        row["zone"]: row["uncached_table_count"]
        for row in run_json_command(cluster, "status", nodes=nodes)["zone_losses"]
    }


def wait_until_copies_stop(cluster, quiet_s=6, timeout_s=90, nodes=None):
    """Returns whether no node has copied a page for `quiet_s`."""
    deadline, changed_at, copied_bytes = time.time() + timeout_s, time.time(), None
    while time.time() - changed_at < quiet_s:
        if time.time() > deadline:
            return False
        current_bytes = sum_metric(nodes or cluster.caches, "warmed_bytes_total")
        if current_bytes != copied_bytes:
            changed_at, copied_bytes = time.time(), current_bytes
        time.sleep(0.5)
    return True


@contextlib.contextmanager
def pause_nodes(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def measure_store_reads(cluster, tables, row_count, step=25):
    """Fetches every `step`th row of each table, 10 rows at a time. Returns the MiB that the store sent for it."""

    def read_table(table):
        row_ids = list(range(0, row_count, step))
        for start in range(0, len(row_ids), 10):
            assert (
                table.take(row_ids[start : start + 10], columns=["id"])["id"].to_pylist()
                == row_ids[start : start + 10]
            )

    start_bytes = read_store_counters(cluster)["read_bytes"]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(read_table, tables))
    return round((read_store_counters(cluster)["read_bytes"] - start_bytes) / MIB)


class Traffic:
    """Calls `send_request(generator)` `rate` times a second on `thread_count` threads, and counts the outcomes."""

    def __init__(self, send_request, rate, thread_count=8):
        self.send_request, self.interval_s, self.is_stopped = (
            send_request,
            thread_count / rate,
            False,
        )
        self.success_count, self.errors = 0, collections.Counter()
        self.threads = [
            threading.Thread(target=self.send_requests, args=(seed,), daemon=True)
            for seed in range(thread_count)
        ]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def send_requests(self, seed):
        generator, due_at = np.random.default_rng([seed, os.getpid()]), time.time()
        while not self.is_stopped:
            due_at = max(due_at + generator.exponential(self.interval_s), time.time() - 1)
            time.sleep(max(0, due_at - time.time()))
            try:
                self.send_request(generator)
                self.success_count += 1
            except Exception as error:
                self.errors[f"{type(error).__name__}: {str(error)[:80]}"] += 1

    def __exit__(self, *_):
        self.is_stopped = True
        for thread in self.threads:
            thread.join()


class BenchRun:
    """`pennon bench run` of `workload`, which is TOML, against `cluster`. It checks every answer."""

    def __init__(self, cluster, workload, *arguments):
        self.report_file, self.log_file = f"{cluster.dir}/report.json", f"{cluster.dir}/bench.log"
        with open(f"{cluster.dir}/workload.toml", "w") as file:
            file.write(workload)
        command = [
            BINARY,
            "bench",
            "run",
            file.name,
            "--url",
            ",".join(node["url"] for node in cluster.caches),
            "--json",
            self.report_file,
            "--correctness-only",
            *map(str, arguments),
        ]
        log = open(self.log_file, "wb")
        self.process = subprocess.Popen(
            command, env={**os.environ, "PENNON_API_KEY": cluster.key}, stdout=log, stderr=log
        )
        cluster.children.append(self.process)

    def read_log(self):
        return open(self.log_file, errors="replace").read()

    def wait_for_measured_period(self):
        """Returns the Unix time of its start, once that has come."""
        while not (match := re.search(r"at Unix time ([\d.]+)", self.read_log())):
            assert self.process.poll() is None, self.read_log()
            time.sleep(0.2)
        time.sleep(max(0, float(match[1]) - time.time()))
        return float(match[1])

    def wait_for_report(self):
        self.process.wait(300)
        assert os.path.exists(self.report_file), self.read_log()
        return json.load(open(self.report_file))


def cache_all_rows(cluster, tables, row_count):
    """Reads the tables until the placement has settled and no fetch reads the store."""
    for _ in range(5):
        wait_until_copies_stop(cluster, quiet_s=3, timeout_s=20)
        if measure_store_reads(cluster, tables, row_count) <= 1:
            return
    raise AssertionError("the set-up failed: fetches still read the store after 5 passes")


def list_zone_nodes(nodes, zone):
    return [node for node in nodes if node["zone"] == zone]


def measure_zone_loss(cluster, zone, tables, row_count):
    """Kills the cache nodes of `zone`, and reads those of `tables`, which are sorted by name, that are listed in another.

    Returns the uncached tables that `pennon status` predicted, the number of tables read, and the MiB that the store sent.
    """
    lost_nodes = list_zone_nodes(cluster.caches, zone)
    uncached_count, replicas = get_uncached_table_counts(cluster)[zone], list_replicas(cluster)
    lost_ids = {node["id"] for node in lost_nodes}
    cached_tables = [
        table
        for table, name in zip(tables, sorted(replicas), strict=True)
        if set(replicas[name]) - lost_ids
    ]
    for node in lost_nodes:
        cluster.kill(node)
    time.sleep(2)
    return (
        uncached_count,
        len(cached_tables),
        measure_store_reads(cluster, cached_tables, row_count),
    )
