"""Separately configured `pennon` processes on loopback, as an operator runs them."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time

import boto3
import pyarrow as pa
import requests
from support.clocks import build_clock_prefix
from support.harness import BINARY, ipc

import pennon


def format_toml(value):
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{name} = {format_toml(item)}" for name, item in value.items()) + "}"
        )
    return (
        "[" + ", ".join(map(format_toml, value)) + "]"
        if isinstance(value, list)
        else json.dumps(value)
    )


def poll_until(condition, timeout_s=60):
    """Returns the first true result of `condition`, or None after `timeout_s`."""
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        with contextlib.suppress(requests.RequestException, pennon.PennonError):
            if result := condition():
                return result
        time.sleep(0.05)


def create_s3_client(store):
    return boto3.client(
        "s3",
        endpoint_url=store["endpoint"],
        region_name=store["region"],
        aws_access_key_id=store["access_key_id"],
        aws_secret_access_key=store["secret_access_key"],
    )


def reserve_port(port_locks):
    """A port below the ephemeral range. A UDP socket in `port_locks` reserves it among tests."""
    while True:
        address, lock = (
            ("127.0.0.1", 10_000 + secrets.randbelow(22_000)),
            socket.socket(type=socket.SOCK_DGRAM),
        )
        with contextlib.suppress(OSError), socket.socket() as probe:
            lock.bind(address)
            probe.bind(address)
            port_locks.append(lock)
            return address[1]


class Node:
    def __init__(self, node_id, role, config):
        self.id, self.role, self.config, self.process = node_id, role, config, None
        self.url = f"http://{config.get('http_address')}"


class Deployment:
    """`catalog` and `cache` are extra configuration keys. `store` replaces the simulator."""

    def __init__(
        self,
        voter_count=3,
        cache_count=3,
        catalog=None,
        cache=None,
        latency_ms=(40, 90),
        binary=BINARY,
        store=None,
    ):
        self.directory, self.binary = tempfile.mkdtemp(prefix="pennon-case-"), binary
        self.key, self.secret, self.port_locks, self.nodes = (
            secrets.token_hex(16),
            "s" + secrets.token_hex(16),
            [],
            [],
        )
        self.catalog_config, self.cache_config, self.simulator = catalog or {}, cache or {}, None
        if store is None:
            address = self.reserve_address()
            store = {
                "endpoint": f"http://{address}",
                "access_key_id": "pennon",
                "secret_access_key": self.secret,
            }
            config = {
                "address": address,
                "secret_access_key": self.secret,
                "behavior": {"latency_ms": list(latency_ms)},
            }
            self.simulator = self.add_node(0, "store-sim", config)
        self.store = {"region": "us-east-1", "bucket": "pennon", **store}
        self.voters, self.caches = [], []
        for node_id in range(1, voter_count + 1):
            self.add_voter_node(node_id)
        for node_id in range(101, 101 + cache_count):
            self.add_cache_node(node_id)
        self.update_peers()

    def reserve_address(self):
        return f"127.0.0.1:{reserve_port(self.port_locks)}"

    def add_node(self, node_id, role, config):
        common = {
            "data_dir": f"{self.directory}/{role}-{node_id}",
            "worker_threads": 2,
            "metrics_address": self.reserve_address(),
        }
        if role != "store-sim":
            common |= {
                "node_id": node_id,
                "cluster_secret": self.secret,
                "rpc_address": self.reserve_address(),
                "store": self.store,
            }
        self.nodes.append(Node(node_id, role, common | config))
        return self.nodes[-1]

    def add_voter_node(self, node_id):
        self.voters.append(self.add_node(node_id, "catalog", self.catalog_config))
        return self.voters[-1]

    def add_cache_node(self, node_id):
        config = {
            "http_address": self.reserve_address(),
            "root_api_key": self.key,
            "rpc_threads": 2,
        }
        self.caches.append(self.add_node(node_id, "cache", config | self.cache_config))
        return self.caches[-1]

    def update_peers(self, *nodes):
        """Takes effect at the next start of each node."""
        for node in nodes or self.voters + self.caches:
            if node.role == "catalog":
                node.config["peers"] = [
                    {"id": voter.id, "address": voter.config["rpc_address"]}
                    for voter in self.voters
                ]
            else:
                node.config["catalog_addresses"] = [
                    voter.config["rpc_address"] for voter in self.voters
                ]

    def __enter__(self):
        try:
            if self.simulator:
                self.start(self.simulator)
            self.create_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop(*self.nodes)
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_cluster(self):
        self.start(*self.voters, create_cluster=True)
        self.start(*self.caches)
        self.require_ready()

    def recreate_cluster(self):
        """Stops every node, empties every catalog disk, and creates the cluster again on the same bucket."""
        self.stop(*self.voters, *self.caches)
        self.wipe(*self.voters)
        self.create_cluster()

    def start(self, *nodes, prefix=(), **extra_config):
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("PENNON_")
        }
        for node in nodes:
            stem = f"{self.directory}/{node.role}-{node.id}"
            with open(f"{stem}.toml", "w") as file:
                file.writelines(
                    f"{name} = {format_toml(value)}\n"
                    for name, value in (node.config | extra_config).items()
                )
            with open(f"{stem}.log", "ab") as log:
                command = [
                    *prefix,
                    BINARY if node is self.simulator else self.binary,
                    node.role,
                    "--config",
                    f"{stem}.toml",
                ]
                node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop(self, *nodes, signal_number=signal.SIGKILL):
        nodes = [node for node in nodes if node.process]
        for node in nodes:
            node.process.send_signal(signal_number)
        for node in nodes:
            node.process.wait(90)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(node.config["data_dir"], ignore_errors=True)

    def is_ready(self, node, timeout_s):
        return bool(
            poll_until(
                lambda: (
                    requests.get(f"http://{node.config['metrics_address']}/ready", timeout=2).ok
                ),
                timeout_s,
            )
        )

    def require_ready(self, *nodes, timeout_s=70):
        for node in nodes or self.voters + self.caches:
            assert self.is_ready(node, timeout_s), (
                f"node {node.id} is not ready: {self.read_log(node)[-1500:]}"
            )

    def read_log(self, node):
        with open(f"{self.directory}/{node.role}-{node.id}.log", errors="replace") as file:
            return file.read()

    def list_urls(self):
        return [node.url for node in self.caches]

    def connect(self, key=None, **options):
        return pennon.connect(self.list_urls(), api_key=key or self.key, **options)

    def start_command(self, *arguments, key=None):
        environment = {
            **os.environ,
            "PENNON_URL": ",".join(self.list_urls()),
            "PENNON_API_KEY": key or self.key,
        }
        return subprocess.Popen(
            [self.binary, *map(str, arguments)],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_command(self, *arguments, key=None, timeout_s=120):
        """Returns the exit status, or None after `timeout_s`, and the output."""
        process = self.start_command(*arguments, key=key)
        try:
            output = process.communicate(timeout=timeout_s)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return None, process.communicate()[0].strip()
        return process.returncode, output.strip()

    def require_command(self, *arguments, **options):
        status, output = self.run_command(*arguments, **options)
        assert status == 0, f"pennon {arguments} exited with {status}: {output}"
        return output

    def post(self, route, body=None, key=None, node=None, **query):
        data = ipc(body) if isinstance(body, pa.Table) else json.dumps(body or {})
        url = f"{(node or self.caches[0]).url}/v1/{route}"
        return requests.post(
            url, data, params=query, headers={"x-api-key": key or self.key}, timeout=120
        )

    def get_leader(self):
        def get_status():
            return requests.get(
                f"{self.caches[0].url}/v1/cluster", headers={"x-api-key": self.key}, timeout=10
            ).json()

        leader_id = poll_until(lambda: get_status().get("leader_id"))
        return next(node for node in self.voters if node.id == leader_id)

    def copy_bucket(self):
        """Copies every object to a second simulator, and returns the store settings for that one."""
        config = self.simulator.config | {"address": self.reserve_address()}
        simulator = self.add_node(
            1,
            "store-sim",
            {name: config[name] for name in ["address", "secret_access_key", "behavior"]},
        )
        self.start(simulator)
        assert poll_until(
            lambda: (
                requests.get(f"http://{simulator.config['metrics_address']}/health", timeout=2).ok
            )
        )
        copied_store = self.store | {"endpoint": f"http://{config['address']}"}
        source, destination = create_s3_client(self.store), create_s3_client(copied_store)
        for item in source.list_objects_v2(Bucket="pennon")["Contents"]:
            destination.put_object(
                Bucket="pennon",
                Key=item["Key"],
                Body=source.get_object(Bucket="pennon", Key=item["Key"])["Body"].read(),
            )
        return copied_store

    def build_clock_prefix(self, offset_s):
        return build_clock_prefix(self.directory, offset_s)

    def get_storage_options(self):
        names = {
            "aws_endpoint": "endpoint",
            "aws_region": "region",
            "aws_access_key_id": "access_key_id",
            "aws_secret_access_key": "secret_access_key",
        }
        return {option: self.store[name] for option, name in names.items()} | {"allow_http": "true"}

    def stop_follower(self):
        """Stops a follower that has every commit so far, and returns it."""
        follower = next(node for node in self.voters if node is not self.get_leader())
        time.sleep(1)
        self.stop(follower)
        return follower

    def force_admission(self, *nodes, trust_disks=False):
        flags = ["--accept-data-loss", *(["--trust-disks"] if trust_disks else [])]
        for node in nodes:
            self.require_command("membership", "force-admit", node.id, *flags)

    def back_up_disk(self, node):
        shutil.copytree(node.config["data_dir"], f"{self.directory}/backup-{node.id}")

    def roll_back_disk(self, node):
        self.wipe(node)
        shutil.copytree(f"{self.directory}/backup-{node.id}", node.config["data_dir"])

    def recover_from_lost_majority(self, survivor, *flags):
        """Empties every other voter's disk, and follows the recovery of docs/deployment.md and catalog-operations.md."""
        self.stop(*self.voters)
        self.wipe(*(node for node in self.voters if node is not survivor))
        self.start(*self.voters)
        time.sleep(3)
        for node in self.voters:
            status, output = self.run_command(
                "membership", "force-admit", node.id, "--accept-data-loss", *flags
            )
            # Once a quorum leads, a cache node with a lost commit exits, and relays no command.
            assert status == 0 or all(cache.process.poll() for cache in self.caches), output
        self.stop(*self.caches, signal_number=signal.SIGTERM)
        self.start(*self.caches)
        self.require_ready()
