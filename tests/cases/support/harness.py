"""Starts a local cluster for a case, and reports its result."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid

import psutil
import pyarrow as pa
import requests
from support.exit_status import FAILURE_EXIT_STATUS

import pennon

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

IS_CONTROL = "--control" in sys.argv
BINARY = os.environ["PENNON_BINARY"]
MIB = 1 << 20
FAST_STORE = ["--store-set", "behavior.latency_ms=[0,0]", "--store-set", "behavior.error_rate=0.0"]
SMALL_CLUSTER = ["--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE]


def ipc(table, compression=None, rows_per_batch=None):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(
        sink, table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)
    ) as writer:
        writer.write_table(table, rows_per_batch)
    return sink.getvalue().to_pybytes()


class Cluster:
    """`pennon dev` on loopback in a temporary directory. Ends only its own processes, by id."""

    def __init__(self, *arguments, prefix=()):
        self.dir = tempfile.mkdtemp(prefix="pennon-case-")
        self.children, ready = [], f"{self.dir}/ready.json"
        log = open(f"{self.dir}/dev.log", "ab")
        command = [
            *prefix,
            BINARY,
            "dev",
            "--data-dir",
            f"{self.dir}/data",
            "--ready-file",
            ready,
            "--no-indexer",
            *map(str, arguments),
        ]
        self.process = subprocess.Popen(command, stdout=log, stderr=log)
        while not os.path.exists(ready):
            assert self.process.poll() is None, open(log.name).read()
            time.sleep(0.05)
        self.ready = json.load(open(ready))
        self.url, self.key = self.ready["url"], self.ready["api_key"]
        self.caches = [n for n in self.ready["nodes"] if n["role"] == "cache"]
        self.catalogs = [n for n in self.ready["nodes"] if n["role"] == "catalog"]
        self.store = next(n for n in self.ready["nodes"] if n["role"] == "store-sim")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.children:
            process.kill(), process.wait()
        self.process.terminate()
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def connect(self, key=None, **options):
        return pennon.connect(self.url, api_key=key or self.key, **options)

    def post(self, path, body=None, key=None, url=None, method="POST", timeout=120, **query):
        data = (
            ipc(body)
            if isinstance(body, pa.Table)
            else json.dumps(body)
            if isinstance(body, (dict, list))
            else body
        )
        return requests.request(
            method,
            (url or self.url) + path,
            data=data,
            params=query,
            headers={"x-api-key": key or self.key},
            timeout=timeout,
        )

    def cli(self, *arguments, key=None):
        environment = {**os.environ, "PENNON_URL": self.url, "PENNON_API_KEY": key or self.key}
        return subprocess.run(
            [BINARY, *arguments], env=environment, capture_output=True, text=True, timeout=120
        )

    def kill(self, node):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGKILL)
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(node["pid"])
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                time.sleep(0.05)
        time.sleep(0.3)

    def start(self, node, *arguments, wait=True, prefix=()):
        log = open(node["log_file"], "ab")
        process = subprocess.Popen([*prefix, *node["command"], *arguments], stdout=log, stderr=log)
        self.children.append(process)
        node["pid"] = process.pid
        path = "health" if node["role"] == "store-sim" else "ready"
        deadline = time.time() + 60
        while wait and time.time() < deadline and process.poll() is None:
            with contextlib.suppress(requests.RequestException):
                if requests.get(f"http://{node['metrics_address']}/{path}", timeout=2).ok:
                    break
            time.sleep(0.05)
        return process

    def metric(self, node, name):
        text = requests.get(f"http://{node['metrics_address']}/metrics", timeout=20).text
        return sum(
            float(line.split()[-1])
            for line in text.splitlines()
            if line.split("{")[0].split(" ")[0] == name
        )

    def log(self, node):
        return open(node["log_file"], errors="replace").read()


def rss_mib(node):
    try:
        return psutil.Process(node["pid"]).memory_info().rss // MIB
    except psutil.Error:
        return 0


class PeakRss:
    """The highest RSS of any of `nodes`, in MiB. Ends a node that passes `kill_mib`."""

    def __init__(self, nodes, kill_mib=10_000):
        self.nodes, self.kill_mib, self.mib, self.done = nodes, kill_mib, 0, False

    def __enter__(self):
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()
        return self

    def watch(self):
        while not self.done:
            for node in self.nodes:
                size = rss_mib(node)
                self.mib = max(self.mib, size)
                if size > self.kill_mib:
                    os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.01)

    def __exit__(self, *_):
        self.done = True
        self.thread.join()


def attempt(call):
    """Returns the result or the exception, and the seconds taken."""
    start = time.time()
    try:
        return call(), time.time() - start
    except BaseException as error:
        if isinstance(error, KeyboardInterrupt):
            raise
        return error, time.time() - start


def wait_until(predicate, timeout_s):
    deadline = time.time() + timeout_s
    while not (is_satisfied := predicate()) and time.time() < deadline:
        time.sleep(0.2)
    return is_satisfied


def format_result(result):
    return (
        f"{type(result).__name__}: {str(result)[:400]}"
        if isinstance(result, BaseException)
        else str(result)[:400]
    )


def call_route(cluster, route, body=None, name="t", **query):
    response = cluster.post(f"/v1/table/{name}/{route}", {} if body is None else body, **query)
    assert response.ok, f"{route}: {response.status_code} {response.text}"
    return response.json()


def get_location(cluster, name="t"):
    """The key prefix of table `name`."""
    return call_route(cluster, "describe", name=name)["location"].split("/", 3)[3]


def restart_cache_nodes(cluster):
    for node in cluster.caches:
        cluster.kill(node)
    for node in cluster.caches:
        cluster.start(node)


def empty_caches(cluster):
    for node in cluster.caches:
        cluster.kill(node)
    threads = [threading.Thread(target=cluster.start, args=[node]) for node in cluster.caches]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def create_key(cluster, namespace, permission, name=None):
    cluster.post(f"/v1/namespace/{namespace}/create", {"mode": "exist_ok"}).raise_for_status()
    request = {"name": name or uuid.uuid4().hex, "namespace": [namespace], "permission": permission}
    return cluster.post("/v1/api-keys", request).json()["api_key"]


def count_running(nodes):
    return sum(rss_mib(node) > 0 for node in nodes)


def find_log_line(cluster, nodes, text):
    return next(
        (line[:200] for node in nodes for line in cluster.log(node).splitlines() if text in line),
        None,
    )


def exit_case(has_failed):
    sys.exit(FAILURE_EXIT_STATUS if has_failed else 0)


def finish(is_right, expected, actual):
    print(f"expected: {expected}\nactual:   {actual}", flush=True)
    exit_case(has_failed=not is_right)
