"""A cluster with a proxy on every link, for partitions."""

from __future__ import annotations

import asyncio
import functools
import itertools
import json
import multiprocessing
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3
import botocore.config
import lance
import lance_namespace
import pyarrow as pa
import requests
from support.deployment import format_toml, reserve_port
from support.harness import ipc

import pennon

now = time.monotonic  # On Linux, one clock for all processes.
SPAWN = multiprocessing.get_context("spawn")
CLIENT_ID, STORE_ID, ID_COUNT = 0, 15, 16
OPEN, DROP, RESET = 0, -1, -2  # The state of a directed link. A positive value is a delay in ms.


def run_proxies(routes: list[tuple[int, int, int | None, int]], links: Any) -> None:
    """Each route is (listen port, target port, source id or None to read it, target id)."""

    async def pump(data: bytes, reader: Any, writer: Any, link: int) -> None:
        while data or (data := await reader.read(1 << 18)):
            while links[link] == DROP:
                await asyncio.sleep(0.02)
            if links[link] == RESET:
                return
            if links[link] > 0:
                await asyncio.sleep(links[link] / 1000)
            writer.write(data)
            await writer.drain()
            data = b""
        while links[link] == DROP:
            await asyncio.sleep(0.02)

    async def serve(port: int, source: int | None, target: int, reader: Any, writer: Any) -> None:
        writers, tasks, hello = [writer], [], b""
        with suppress(OSError, asyncio.IncompleteReadError):
            if source is None:  # The handshake: 8 bytes, then 1 and the node id for a node.
                hello = await reader.readexactly(10)
                source = hello[9] if hello[8] == 1 else CLIENT_ID
            upstream_reader, upstream = await asyncio.open_connection(
                "127.0.0.1", port, limit=1 << 20
            )
            writers.append(upstream)
            tasks = [
                asyncio.create_task(pump(hello, reader, upstream, source * ID_COUNT + target)),
                asyncio.create_task(pump(b"", upstream_reader, writer, target * ID_COUNT + source)),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for each in writers:
            each.close()

    async def main() -> None:
        servers = [
            await asyncio.start_server(
                functools.partial(serve, *route[1:]), "127.0.0.1", route[0], limit=1 << 20
            )
            for route in routes
        ]
        parent = os.getppid()
        while servers and os.getppid() == parent:
            await asyncio.sleep(1)

    asyncio.run(main())


class RestError(Exception):
    def __init__(self, body: dict[str, Any]) -> None:
        super().__init__(f"{body['kind']}: {body['message']}")
        self.kind, self.retryable = body["kind"], body["retryable"]
        self.winning_version = (body.get("conflict") or {}).get("winning_version")


@dataclass(frozen=True)
class Endpoints:
    """What a client needs to reach the cluster and the store."""

    urls: tuple[str, ...]
    api_key: str
    store_url: str
    store_secret: str

    def connect(self, **options: Any) -> pennon.Database:
        return pennon.connect(list(self.urls), self.api_key, **options)

    def send(
        self,
        route: str,
        body: Any = None,
        url: str | None = None,
        timeout_s: float = 40,
        **query: Any,
    ) -> Any:
        """POSTs to /v1/table/`route`, once."""
        if isinstance(body, pa.Table):
            body = ipc(body)
        elif not isinstance(body, Iterator):
            body = json.dumps(body or {})
        address = f"{url or self.urls[0]}/v1/table/{route}"
        response = requests.post(
            address, body, params=query, headers={"x-api-key": self.api_key}, timeout=timeout_s
        )
        if not response.ok:
            raise RestError(response.json())
        return response

    def post(self, route: str, body: Any = None, url: str | None = None, **query: Any) -> Any:
        return self.send(route, body, url, **query).json()

    def open_lance(
        self, table: str, version: int | str | None = None, url: str | None = None
    ) -> lance.LanceDataset:
        namespace = lance_namespace.connect(
            "rest", {"uri": url or self.urls[0], "header.x-api-key": self.api_key}
        )
        return lance.dataset(namespace_client=namespace, table_id=[table], version=version)

    def get_store_options(self) -> dict[str, str]:
        return {
            "aws_endpoint": self.store_url,
            "aws_region": "us-east-1",
            "aws_access_key_id": "pennon",
            "aws_secret_access_key": self.store_secret,
            "allow_http": "true",
        }

    def list_objects(self, prefix: str) -> list[str]:
        client = boto3.session.Session().client(
            "s3", endpoint_url=self.store_url, region_name="us-east-1", aws_access_key_id="pennon",
            aws_secret_access_key=self.store_secret, config=botocore.config.Config(s3={"addressing_style": "path"}),
        )  # fmt: skip
        pages = client.get_paginator("list_objects_v2").paginate(Bucket="pennon", Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


@dataclass
class NetworkNode:
    id: int
    role: str
    config: dict[str, Any]
    url: str = ""
    process: subprocess.Popen[bytes] | None = None


def require_condition(condition: Callable[[], Any], description: str, timeout_s: float = 90) -> Any:
    deadline, cause = now() + timeout_s, None
    while now() < deadline:
        try:
            if value := condition():
                return value
        except Exception as error:
            cause = error
        time.sleep(0.1)
    raise TimeoutError(f"waited {timeout_s} s until {description}; last error: {cause}")


class NetworkCluster:
    """Catalog nodes, cache nodes and the store simulator, with a proxy on every link."""

    def __init__(self, directory: Path, voter_count: int = 3, catalog: dict[str, Any] | None = None,
                 cache: dict[str, Any] | None = None, store_latency_ms: Sequence[int] = (5, 20),
                 cache_count: int = 3) -> None:  # fmt: skip
        self.directory, self.binary = directory, os.environ["PENNON_BINARY"]
        self.links = SPAWN.RawArray("i", ID_COUNT * ID_COUNT)
        self.store_behavior = {"latency_ms": list(store_latency_ms), "error_rate": 0.001}
        self.port_locks: list[socket.socket] = []
        self.metric_totals: Counter[str] = Counter()
        api_key, secret = secrets.token_hex(16), secrets.token_hex(16)
        store_port, routes = self.reserve_port(), defaultdict(list)

        def add_proxy(group: str, port: int, source: int | None, target: int) -> str:
            routes[group].append((proxy_port := self.reserve_port(), port, source, target))
            return f"127.0.0.1:{proxy_port}"

        def add_node(node_id: int, role: str, config: dict[str, Any]) -> NetworkNode:
            config |= {"data_dir": str(directory / f"{role}-{node_id}"), "worker_threads": 2}
            config["metrics_address"] = f"127.0.0.1:{self.reserve_port()}"
            if node_id != STORE_ID:
                endpoint = "http://" + add_proxy("store", store_port, node_id, STORE_ID)
                config |= {
                    "node_id": node_id,
                    "cluster_secret": secret,
                    "rpc_address": f"127.0.0.1:{ports[node_id]}",
                }
                config["store"] = {
                    "endpoint": endpoint,
                    "access_key_id": "pennon",
                    "secret_access_key": secret,
                }
            return NetworkNode(node_id, role, config)

        voter_ids, cache_ids = range(1, voter_count + 1), range(14 - cache_count, 14)
        ports = {node_id: self.reserve_port() for node_id in [*voter_ids, *cache_ids]}
        peers = [
            {"id": each, "address": add_proxy("catalog", ports[each], None, each)}
            for each in voter_ids
        ]
        store_config = {
            "address": f"127.0.0.1:{store_port}",
            "secret_access_key": secret,
            "behavior": self.store_behavior,
        }
        self.store = add_node(STORE_ID, "store-sim", store_config)
        self.voters = [
            add_node(each, "catalog", {"peers": peers, **(catalog or {})}) for each in voter_ids
        ]
        self.caches = []
        for node_id in cache_ids:
            config = {
                "http_address": f"127.0.0.1:{self.reserve_port()}",
                "advertised_rpc_address": add_proxy("cache", ports[node_id], None, node_id),
                "catalog_addresses": [peer["address"] for peer in peers],
                "root_api_key": api_key,
                "memory_bytes": 256 << 20,
            }
            self.caches.append(add_node(node_id, "cache", config | (cache or {})))
            self.caches[-1].url = f"http://{config['http_address']}"
        self.nodes = [self.store, *self.voters, *self.caches]
        self.api = Endpoints(
            tuple(node.url for node in self.caches),
            api_key,
            f"http://127.0.0.1:{store_port}",
            secret,
        )
        self.proxy_ports = [group[-1][0] for group in routes.values()]
        fork = multiprocessing.get_context(
            "fork"
        )  # A proxy uses only asyncio, and imports take seconds.
        self.proxies = [
            fork.Process(target=run_proxies, args=(group, self.links), daemon=True)
            for group in routes.values()
        ]

    def reserve_port(self) -> int:
        return reserve_port(self.port_locks)

    def __enter__(self) -> NetworkCluster:
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            with warnings.catch_warnings(action="ignore"):
                for proxy in self.proxies:
                    proxy.start()
            for port in self.proxy_ports:
                require_condition(
                    lambda: socket.create_connection(("127.0.0.1", port)).close() is None,
                    "the proxy listens",
                )
            self.start(self.store)
            self.create_catalog()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        self.kill(*self.nodes)
        for proxy in self.proxies:
            if proxy.pid:
                proxy.kill()

    def create_catalog(self) -> None:
        self.start(*self.voters, create_cluster=True)
        self.start(*self.caches)
        self.wait_until_ready()

    def start(self, *nodes: NetworkNode, **extra_config: Any) -> None:
        for node in nodes:
            stem = self.directory / f"{node.role}-{node.id}"
            lines = [
                f"{name} = {format_toml(value)}\n"
                for name, value in (node.config | extra_config).items()
            ]
            stem.with_suffix(".toml").write_text("".join(lines))
            environment = {
                name: value for name, value in os.environ.items() if not name.startswith("PENNON_")
            }
            with stem.with_suffix(".log").open("ab") as log:
                command = [self.binary, node.role, "--config", stem.with_suffix(".toml")]
                node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def send_signal(self, number: int, *nodes: NetworkNode) -> None:
        for node in nodes:
            if node.process:
                node.process.send_signal(number)

    def kill(self, *nodes: NetworkNode, number: int = signal.SIGKILL) -> None:
        self.send_signal(number, *nodes)
        for node in nodes:
            if node.process:
                node.process.wait(60)
            node.process = None

    def wipe(self, *nodes: NetworkNode) -> None:
        for node in nodes:
            shutil.rmtree(node.config["data_dir"], ignore_errors=True)

    def wipe_caches(self) -> None:
        self.kill(*self.caches)
        self.wipe(*self.caches)
        self.start(*self.caches)
        self.wait_until_ready()

    def restore_from_archive(self) -> str:
        self.kill(*self.voters, *self.caches)
        self.wipe(*self.voters)
        self.create_catalog()
        return self.run_command("restore")

    def wait_until_ready(self, timeout_s: float = 90) -> None:
        for node in self.nodes:
            url = f"http://{node.config['metrics_address']}/ready"
            require_condition(
                lambda: requests.get(url, timeout=2).ok,
                f"{node.role} {node.id} is ready",
                timeout_s,
            )

    def get_metrics(self, node: NetworkNode) -> Counter[str]:
        metrics: Counter[str] = Counter()
        with suppress(requests.RequestException):
            text = requests.get(f"http://{node.config['metrics_address']}/metrics", timeout=1).text
            for name, value in re.findall(r"^(\w+)(?:\{.*\})? (\S+)$", text, re.MULTILINE):
                metrics[name] += float(value)  # type: ignore[assignment]
        return metrics

    def get_leader(self) -> NetworkNode:
        def find_leader() -> NetworkNode | None:
            leaders = [
                node for node in self.voters if self.get_metrics(node)["pennon_catalog_is_leader"]
            ]
            return leaders[0] if len(leaders) == 1 else None

        return require_condition(find_leader, "one voter leads")

    def get_primary(self, table: str) -> NetworkNode:
        url = require_condition(
            lambda: self.api.connect().open_table(table).describe().url, "the table is described"
        )
        return next(node for node in self.caches if node.url == url)

    def run_command(self, *arguments: str) -> str:
        environment = os.environ | {
            "PENNON_URL": ",".join(self.api.urls),
            "PENNON_API_KEY": self.api.api_key,
        }
        result = subprocess.run(
            [self.binary, *arguments], env=environment, capture_output=True, text=True, timeout=120
        )
        if result.returncode:
            raise RuntimeError(f"pennon {' '.join(arguments)}: {result.stderr}")
        return result.stdout

    def set_store_behavior(self, **behavior: Any) -> None:
        headers = {"authorization": f"Bearer {self.api.store_secret}"}
        url = f"{self.api.store_url}/_control/behavior"
        requests.put(
            url, json=self.store_behavior | behavior, headers=headers, timeout=10
        ).raise_for_status()

    def cut(
        self,
        left: Iterable[NetworkNode],
        right: Sequence[NetworkNode],
        state: int = DROP,
        is_one_way: bool = False,
    ) -> None:
        for source, target in itertools.product(left, right):
            self.links[source.id * ID_COUNT + target.id] = state
            if not is_one_way:
                self.links[target.id * ID_COUNT + source.id] = state

    def heal(self) -> None:
        self.links[:] = [OPEN] * len(self.links)


@contextmanager
def start_cluster(**options: Any) -> Iterator[NetworkCluster]:
    """A cluster in a temporary directory, for the scripts that reproduce one violation."""
    with (
        tempfile.TemporaryDirectory(prefix="pennon-") as directory,
        NetworkCluster(Path(directory), **options) as cluster,
    ):
        yield cluster
