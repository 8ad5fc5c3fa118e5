"""A cluster of three zones whose nodes run in network namespaces, for benchmarks of links."""

import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

OUTSIDE_HOST = "10.0.0.1"
VOTER_IDS, CACHE_IDS = range(1, 4), range(4, 10)


def wait_until(condition: Callable[[], Any], description: str) -> Any:
    deadline = time.monotonic() + 60
    while not (value := condition()):
        if time.monotonic() > deadline:
            sys.exit(f"waited 60 s until {description}")
        time.sleep(0.2)
    return value


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(it)}" for key, it in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def run_ip_commands(prefix: list[str], commands: str, program: str = "ip") -> None:
    subprocess.run([*prefix, program, "-batch", "-"], input=commands, text=True, check=True)


def get_zone_number(node_id: int) -> int:
    return (node_id - 1) % 3 + 1


class Cluster:
    """The store, the agents and each node without an entry in `hosts` are at `OUTSIDE_HOST`."""

    def __init__(self, binary: str, stack: ExitStack) -> None:
        if subprocess.check_output(["ip", "address", "show", "up"]):
            sys.exit("run it in a new network namespace, with `unshare --net`")
        self.binary, self.stack = binary, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pennon-")))
        self.secret, self.api_key = secrets.token_hex(16), secrets.token_hex(16)
        self.metrics_token = secrets.token_hex(16)
        self.environment = os.environ | {"PENNON_API_KEY": self.api_key}
        self.hosts: dict[int, str] = {}
        self.prefixes: dict[int, list[str]] = {}
        self.processes: dict[int, subprocess.Popen[Any]] = {}

    def get_host(self, node_id: int) -> str:
        return self.hosts.get(node_id, OUTSIDE_HOST)

    def get_url(self, node_id: int) -> str:
        return f"http://{self.get_host(node_id)}:{7500 + node_id}"

    def get_metrics_address(self, node_id: int) -> str:
        return f"{self.get_host(node_id)}:{7600 + node_id}"

    def start_process(self, command: Any, **options: Any) -> subprocess.Popen[Any]:
        process = self.stack.enter_context(subprocess.Popen(command, **options))
        self.stack.callback(process.kill)
        return process

    def create_namespace(self, node_ids: Iterable[int], host: str, device: str) -> list[str]:
        """Moves `device` to a new namespace for `node_ids`. Returns the prefix of its commands."""
        pid = self.start_process(["unshare", "--net", "sleep", "infinity"]).pid
        own_namespace = os.readlink("/proc/self/ns/net")
        wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != own_namespace, "unshare")
        prefix = ["nsenter", "--target", str(pid), "--net"]
        run_ip_commands([], f"link set {device} netns {pid}")
        self.configure_device(prefix, device, host)
        for node_id in node_ids:
            self.hosts[node_id], self.prefixes[node_id] = host, prefix
        return prefix

    def configure_device(self, prefix: list[str], device: str, host: str) -> None:
        commands = f"""link set lo up
            address add {host}/24 dev {device}
            link set {device} mtu 9000 txqueuelen 10000 up"""
        run_ip_commands(prefix, commands)

    def start_node(self, role: str, node_id: int, **config: Any) -> None:
        stem = self.directory / f"{role}-{node_id}"
        config |= {"data_dir": str(stem), "allow_plaintext": True}
        if role != "store-sim":
            store = {"endpoint": f"http://{OUTSIDE_HOST}:7300", "region": "us-east-1"}
            config |= {
                "node_id": node_id,
                "zone": f"zone-{get_zone_number(node_id)}",
                "cluster_secret": self.secret,
                "rpc_address": f"{self.get_host(node_id)}:{7400 + node_id}",
                "metrics_address": self.get_metrics_address(node_id),
                "metrics_token": self.metrics_token,
                "store": store | {"access_key_id": "pennon", "secret_access_key": self.secret},
            }
        lines = [f"{key} = {format_toml(value)}\n" for key, value in config.items()]
        stem.with_suffix(".toml").write_text("".join(lines))
        command = [self.binary, role, "--config", stem.with_suffix(".toml")]
        self.processes[node_id] = self.start_process([*self.prefixes.get(node_id, []), *command])

    def restart_node(self, node_id: int) -> None:
        self.processes[node_id] = self.start_process(self.processes[node_id].args)

    def find_leader(self) -> int | None:
        """`None` until every node is in service."""
        command = [self.binary, "status", "--json", "--url", self.get_url(CACHE_IDS[0])]
        output = subprocess.run(command, env=self.environment, capture_output=True).stdout
        status = json.loads(output or "null")
        if not status or len(status["cache_nodes"]) < len(CACHE_IDS):
            return None
        is_ready = all(node["is_readmitted"] for node in status["catalog_nodes"])
        return status["leader_id"] if is_ready else None

    def start_nodes(
        self, leader_ids: list[int], catalog_config: dict[str, Any], cache_config: dict[str, Any]
    ) -> None:
        """Restarts leaders until one of `leader_ids` leads."""
        store_address = f"{OUTSIDE_HOST}:7300"
        self.start_node("store-sim", 0, address=store_address, secret_access_key=self.secret)
        peers = [{"id": it, "address": f"{self.get_host(it)}:{7400 + it}"} for it in VOTER_IDS]
        for node_id in VOTER_IDS:
            self.start_node("catalog", node_id, peers=peers, create_cluster=True, **catalog_config)
        for node_id in CACHE_IDS:
            self.start_node(
                "cache",
                node_id,
                http_address=self.get_url(node_id).removeprefix("http://"),
                catalog_addresses=[peer["address"] for peer in peers],
                root_api_key=self.api_key,
                **cache_config,
            )
        for _ in range(20):
            leader_id = wait_until(self.find_leader, "the cluster serves")
            if leader_id in leader_ids:
                return
            self.processes[leader_id].terminate()
            self.processes[leader_id].wait()
            self.start_node("catalog", leader_id, peers=peers, **catalog_config)
        sys.exit(f"20 restarts of the leader did not move it to one of {leader_ids}")

    def run_workload(
        self, workload: str, steps: list[tuple[float, Callable[[], Any]]], *arguments: Any
    ) -> int:
        """Runs each of `steps` at its second of the measured period. Returns the exit code."""
        path = self.directory / "namespaces.toml"
        path.write_text(workload)
        urls = ",".join(map(self.get_url, CACHE_IDS))
        command = [self.binary, "bench", "run", path, "--url", urls, *arguments]
        bench = self.start_process(command, env=self.environment, stderr=subprocess.PIPE, text=True)
        assert bench.stderr
        for line in bench.stderr:
            sys.stderr.write(line)
            if match := re.search(r"at Unix time ([0-9.]+)", line):
                for time_s, step in steps:
                    timer = threading.Timer(float(match[1]) + time_s - time.time(), step)
                    timer.start()
                    self.stack.callback(timer.cancel)
        return bench.wait()
