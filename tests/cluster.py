"""Starts `pennon dev` and talks to it with stock clients: HTTP, pylance and boto3."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import boto3
import botocore.config
import lance
import lance_namespace
import pyarrow as pa

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("PENNON_BINARY", REPOSITORY_ROOT / "target/release/pennon"))
GATEWAY_BUCKET = "pennon"

T = TypeVar("T")


def wait_until(condition: Callable[[], T | None], description: str, timeout_s: float = 90) -> T:
    """Polls `condition` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s until {description}")
        time.sleep(0.05)
    return value


def encode_ipc(data: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, data.schema) as writer:
        writer.write_table(data)
    return bytes(sink.getvalue())


def create_s3_client(
    endpoint: str, region: str, access_key_id: str, secret_key: str, attempt_count: int = 1
) -> Any:
    return boto3.session.Session().client(
        "s3",
        endpoint_url=endpoint,
        region_name=region,
        aws_access_key_id=access_key_id,
        aws_secret_access_key=secret_key,
        config=botocore.config.Config(
            s3={"addressing_style": "path"}, retries={"total_max_attempts": attempt_count}
        ),
    )


class ApiError(Exception):
    """A JSON error of the REST API."""

    def __init__(self, status: int, body: dict[str, Any]) -> None:
        super().__init__(f"{status} {body['kind']}: {body['message']}")
        self.status = status
        self.body = body


@dataclass(frozen=True)
class Api:
    """The REST API of one cache node, under one API key."""

    url: str
    api_key: str

    def send(
        self,
        method: str,
        path: str,
        body: bytes | Iterator[bytes] | None = None,
        query: Mapping[str, Any] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[bytes, Any]:
        """Returns the body and the headers of a successful response."""
        request = urllib.request.Request(
            f"{self.url}{path}?{urllib.parse.urlencode(query or {})}",
            data=body,
            method=method,
            headers={"x-api-key": self.api_key, **(headers or {})},
        )
        try:
            with urllib.request.urlopen(request, timeout=120) as response:
                return response.read(), response.headers
        except urllib.error.HTTPError as error:
            raise ApiError(error.code, json.loads(error.read())) from None

    def get(self, path: str, **query: Any) -> Any:
        return json.loads(self.send("GET", path, query=query)[0])

    def post(self, path: str, body: Any = None, **query: Any) -> Any:
        """Sends an Arrow table as an IPC stream, bytes or chunks unchanged, the rest as JSON."""
        if isinstance(body, pa.Table):
            body = encode_ipc(body)
        elif not isinstance(body, bytes | Iterator):
            body = json.dumps(body or {}).encode()
        return json.loads(self.send("POST", path, body, query)[0] or b"{}")

    def connect_namespace(self) -> Any:
        return lance_namespace.connect("rest", {"uri": self.url, "header.x-api-key": self.api_key})

    def create_key(self, name: str, namespace: Sequence[str], permission: str) -> Api:
        request = {"name": name, "namespace": list(namespace), "permission": permission}
        return Api(self.url, self.post("/v1/api-keys", request)["api_key"])


@dataclass(frozen=True)
class RemoteTable:
    """A table name on one cache node. The table need not exist."""

    api: Api
    name: str

    def post(self, route: str, body: Any = None, **query: Any) -> Any:
        return self.api.post(f"/v1/table/{self.name}/{route}", body, **query)

    def create(self, data: pa.Table, **query: Any) -> RemoteTable:
        self.post("create", data, **query)
        return self

    def insert(self, data: pa.Table) -> int:
        return int(self.post("insert", data)["version"])

    def upsert(self, data: pa.Table | Iterator[bytes], on: str = "id", **query: Any) -> int:
        options = {"when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
        return int(self.post("merge_insert", data, on=on, **options, **query)["version"])

    def delete(self, **selector: Any) -> int:
        return int(self.post("delete_rows", selector)["version"])

    def take(self, **request: Any) -> pa.Table:
        body, _ = self.api.send("POST", f"/v1/table/{self.name}/take", json.dumps(request).encode())
        return pa.ipc.open_stream(body).read_all()

    def get_id(self) -> int:
        _, headers = self.api.send("POST", f"/v1/table/{self.name}/describe", b"{}")
        return int(headers["x-pennon-table-id"])

    def get_version(self) -> int:
        return int(self.post("version/list", limit=1, descending="true")["versions"][0]["version"])

    def get_lance_arguments(self) -> dict[str, Any]:
        return {"namespace_client": self.api.connect_namespace(), "table_id": self.name.split("$")}

    def open_lance(self, version: int | str | None = None) -> lance.LanceDataset:
        return lance.dataset(version=version, **self.get_lance_arguments())

    def write_lance(self, data: pa.Table, mode: str, **options: Any) -> lance.LanceDataset:
        return lance.write_dataset(data, mode=mode, **self.get_lance_arguments(), **options)

    def connect_gateway(self) -> tuple[Any, str]:
        """Returns a boto3 client with vended credentials, and the table's key prefix."""
        description = self.post("describe")
        options = description["storage_options"]
        client = create_s3_client(
            options["aws_endpoint"],
            options["aws_region"],
            options["aws_access_key_id"],
            options["aws_secret_access_key"],
        )
        return client, description["location"].removeprefix(f"s3://{GATEWAY_BUCKET}/")


class Cluster:
    """A running `pennon dev`. `ready` is its ready file."""

    def __init__(self, process: subprocess.Popen[bytes], ready: dict[str, Any]) -> None:
        self.process = process
        self.ready = ready
        self.url: str = ready["url"]
        self.api_key: str = ready["api_key"]
        self.api = Api(self.url, self.api_key)

    def get_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.ready["nodes"] if node["role"] == role]

    def get_node_apis(self) -> list[Api]:
        return [Api(node["url"], self.api_key) for node in self.get_nodes("cache")]

    def get_leader(self) -> dict[str, Any]:
        leader_id = wait_until(lambda: self.api.get("/v1/cluster")["leader_id"], "a leader exists")
        return next(node for node in self.get_nodes("catalog") if node["id"] == leader_id)

    def get_store_options(self) -> dict[str, str]:
        """Returns the `storage_options` with which pylance reaches the store without Pennon."""
        store = self.ready["store"]
        names = ["endpoint", "region", "access_key_id", "secret_access_key"]
        return {"allow_http": "true"} | {f"aws_{name}": store[name] for name in names}

    def connect_store(self) -> Any:
        store = self.ready["store"]
        settings = [
            store[name] for name in ["endpoint", "region", "access_key_id", "secret_access_key"]
        ]
        # The simulator fails one request in a thousand.
        return create_s3_client(*settings, attempt_count=5)

    def get_store_uri(self, key: str) -> str:
        return f"s3://{self.ready['store']['bucket']}/{key}"

    def send_store_control(self, method: str, route: str, body: Any = None) -> bytes:
        store = self.ready["store"]
        headers = {
            "authorization": f"Bearer {store['secret_access_key']}",
            "content-type": "application/json",
        }
        data = None if body is None else json.dumps(body).encode()
        return Api(store["endpoint"], "").send(method, f"/_control/{route}", data, {}, headers)[0]

    def get_store_counters(self) -> dict[str, int]:
        return dict(json.loads(self.send_store_control("GET", "counters")))

    def set_store_behavior(self, **changes: Any) -> None:
        behavior = json.loads(self.send_store_control("GET", "behavior"))
        self.send_store_control("PUT", "behavior", behavior | changes)

    def sum_metric(self, prefix: str) -> float:
        """Sums the cache nodes' series whose name and labels start with `prefix`."""
        apis = [Api(f"http://{node['metrics_address']}", "") for node in self.get_nodes("cache")]
        lines = b"".join(api.send("GET", "/metrics")[0] for api in apis).decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def kill_processes(self) -> None:
        """Sends SIGKILL to `pennon dev` and to every node in its ready file."""
        for process_id in [self.process.pid] + [node["pid"] for node in self.ready["nodes"]]:
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        self.process.wait()


@contextmanager
def start_cluster(directory: Path, *arguments: str) -> Iterator[Cluster]:
    """Runs `pennon dev` on `directory`, which keeps its data between calls."""
    directory.mkdir(parents=True, exist_ok=True)
    ready_file, log_file = directory / "ready.json", directory / "dev.log"
    ready_file.unlink(missing_ok=True)
    command = [BINARY, "dev", "--data-dir", directory / "data", "--ready-file", ready_file]
    # Its commits would add versions at times that a test does not control.
    command.append("--no-indexer")
    with log_file.open("ab") as log:
        process = subprocess.Popen([*command, *arguments], stdout=log, stderr=log)
    try:
        wait_until(lambda: ready_file.exists() or process.poll() is not None, "the cluster serves")
        if not ready_file.exists():
            raise RuntimeError(f"pennon dev exited:\n{log_file.read_text()}")
        yield Cluster(process, json.loads(ready_file.read_text()))
    finally:
        process.terminate()
        process.wait()


@contextmanager
def run_indexer(cluster: Cluster) -> Iterator[subprocess.Popen[bytes]]:
    command = [BINARY, "indexer", "--url", cluster.url, "--python", sys.executable]
    process = subprocess.Popen(command, env={**os.environ, "PENNON_API_KEY": cluster.api_key})
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def run_command(cluster: Cluster, *arguments: str, binary: Any = BINARY) -> Any:
    """Returns the JSON that the command prints. A failure has the command's message."""
    urls = ",".join(node["url"] for node in cluster.get_nodes("cache"))
    variables = {"PENNON_URL": urls, "PENNON_API_KEY": cluster.api_key}
    if "ca_file" in cluster.ready:
        variables["PENNON_CA_FILE"] = cluster.ready["ca_file"]
    command = [binary, *arguments, "--json"]
    result = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(result.stderr)
    return json.loads(result.stdout or "null")


def erase_catalog(directory: Path) -> None:
    """Makes the next `start_cluster(directory)` create a new catalog on the same bucket."""
    for catalog_directory in (directory / "data").glob("catalog-[0-9]"):
        shutil.rmtree(catalog_directory)
    state_path = directory / "data/cluster.json"
    state = json.loads(state_path.read_text()) | {"is_created": False, "ports": {}}
    state_path.write_text(json.dumps(state))
