"""Counts the degraded seconds while one of three zones has packet loss or extra delay.

The zone's nodes run in their own network namespace, behind a relay of IP packets. The other nodes,
the store and all agents are outside it. Needs root and Linux; the host's network is not touched:

    unshare --net python benchmarks/impaired_zone.py --delay-ms 20 --has-leader
"""

import argparse
import collections
import fcntl
import json
import multiprocessing
import os
import random
import re
import secrets
import select
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

OUTSIDE_HOST, ZONE_HOST, MTU = "10.0.0.1", "10.0.0.2", 9000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
VOTER_IDS, CACHE_IDS = range(1, 4), range(4, 10)
FAULT_START_S, FAULT_DURATION_S = 5, 20
# `read_rate` by 1 changes nothing. It gives the fault an event, to which degraded seconds belong.
WORKLOAD = f"""warmup_s = 8
duration_s = 40
cluster = {{zones = 3}}
data = {{tables = 600, rows = 100_000}}
read = {{rate = 2000, connections = 600, pipelining = false}}
write = {{rate = 100, writers = 100}}
pass = {{commit_p99_ms = 800}}
[[event]]
at_s = {FAULT_START_S}
duration_s = {FAULT_DURATION_S}
action = "read_rate"
value = 1
degraded_s = 2
"""


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def relay_packets(source: int, target: int, delay_s: float, loss: float, is_impaired: Any) -> None:
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([source], [], [], timeout_s)[0]:
            packet = os.read(source, MTU)
            if not is_impaired.value or random.random() >= loss:
                queue.append((time.monotonic() + delay_s * is_impaired.value, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(target, queue.popleft()[1])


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


def get_host(node_id: int) -> str:
    return ZONE_HOST if node_id % 3 == 0 else OUTSIDE_HOST


class Cluster:
    def __init__(self, binary: str, stack: ExitStack) -> None:
        self.binary, self.stack = binary, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pennon-")))
        self.secret, self.api_key = secrets.token_hex(16), secrets.token_hex(16)
        self.urls = [f"http://{get_host(it)}:{7500 + it}" for it in CACHE_IDS]
        self.environment = os.environ | {"PENNON_API_KEY": self.api_key}
        self.zone_pid = self.start_process(["unshare", "--net", "sleep", "infinity"]).pid
        own_namespace = os.readlink("/proc/self/ns/net")
        wait_until(lambda: os.readlink(f"/proc/{self.zone_pid}/ns/net") != own_namespace, "unshare")
        self.in_zone = ["nsenter", "--target", str(self.zone_pid), "--net"]

    def start_process(self, command: list[Any], **options: Any) -> subprocess.Popen[Any]:
        process = self.stack.enter_context(subprocess.Popen(command, **options))
        self.stack.callback(process.kill)
        return process

    def connect_zone(self, delay_s: float, loss: float, is_impaired: Any) -> None:
        tunnels = [open_tunnel("outside"), open_tunnel("zone")]
        subprocess.run(["ip", "link", "set", "zone", "netns", str(self.zone_pid)], check=True)
        for prefix, name, host in [
            ([], "outside", OUTSIDE_HOST),
            (self.in_zone, "zone", ZONE_HOST),
        ]:
            commands = f"""link set lo up
                address add {host}/24 dev {name}
                link set {name} mtu {MTU} txqueuelen 10000 up"""
            subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)
        for source, target in [tunnels, tunnels[::-1]]:
            arguments = (source, target, delay_s / 2, loss, is_impaired)
            relay = multiprocessing.get_context("fork").Process(None, relay_packets, args=arguments)
            relay.start()
            self.stack.callback(relay.kill)

    def start_node(self, role: str, node_id: int, **config: Any) -> subprocess.Popen[Any]:
        stem = self.directory / f"{role}-{node_id}"
        config |= {"data_dir": str(stem), "allow_plaintext": True}
        if role != "store-sim":
            store = {"endpoint": f"http://{OUTSIDE_HOST}:7300", "region": "us-east-1"}
            config |= {
                "node_id": node_id,
                "zone": f"zone-{(node_id - 1) % 3 + 1}",
                "cluster_secret": self.secret,
                "rpc_address": f"{get_host(node_id)}:{7400 + node_id}",
                "store": store | {"access_key_id": "pennon", "secret_access_key": self.secret},
            }
        lines = [f"{key} = {format_toml(value)}\n" for key, value in config.items()]
        stem.with_suffix(".toml").write_text("".join(lines))
        command = [self.binary, role, "--config", stem.with_suffix(".toml")]
        prefix = self.in_zone if get_host(node_id) == ZONE_HOST else []
        return self.start_process([*prefix, *command])

    def find_leader(self) -> int | None:
        """`None` until every node is in service."""
        command = [self.binary, "status", "--json", "--url", self.urls[0]]
        output = subprocess.run(command, env=self.environment, capture_output=True).stdout
        status = json.loads(output or "null")
        if not status or len(status["cache_nodes"]) < len(CACHE_IDS):
            return None
        is_ready = all(node["is_readmitted"] for node in status["catalog_nodes"])
        return status["leader_id"] if is_ready else None

    def start_nodes(self, has_leader: bool) -> None:
        self.start_node(
            "store-sim", 1, address=f"{OUTSIDE_HOST}:7300", secret_access_key=self.secret
        )
        peers = [{"id": it, "address": f"{get_host(it)}:{7400 + it}"} for it in VOTER_IDS]
        voters = {
            it: self.start_node("catalog", it, peers=peers, create_cluster=True) for it in VOTER_IDS
        }
        for node_id, url in zip(CACHE_IDS, self.urls, strict=True):
            self.start_node(
                "cache",
                node_id,
                http_address=url.removeprefix("http://"),
                catalog_addresses=[peer["address"] for peer in peers],
                root_api_key=self.api_key,
                memory_bytes=512 << 20,
            )
        for _ in range(20):
            leader_id = wait_until(self.find_leader, "the cluster serves")
            if (get_host(leader_id) == ZONE_HOST) == has_leader:
                return
            voters[leader_id].terminate()
            voters[leader_id].wait()
            voters[leader_id] = self.start_node("catalog", leader_id, peers=peers)
        sys.exit("20 restarts of the leader did not move it to the expected zone")

    def run_workload(self, is_impaired: Any) -> int:
        path = self.directory / "impaired-zone.toml"
        path.write_text(WORKLOAD)
        command = [self.binary, "bench", "run", path, "--url", ",".join(self.urls)]
        bench = self.start_process(command, env=self.environment, stderr=subprocess.PIPE, text=True)
        assert bench.stderr
        for line in bench.stderr:
            sys.stderr.write(line)
            if match := re.search(r"at Unix time ([0-9.]+)", line):
                self.schedule_fault(float(match[1]) + FAULT_START_S, is_impaired)
        return bench.wait()

    def schedule_fault(self, start_time_s: float, is_impaired: Any) -> None:
        for value, time_s in [(True, start_time_s), (False, start_time_s + FAULT_DURATION_S)]:
            timer = threading.Timer(time_s - time.time(), setattr, (is_impaired, "value", value))
            timer.start()
            self.stack.callback(timer.cancel)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/pennon")
    parser.add_argument("--delay-ms", type=float, default=0, help="added to the round trip")
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--has-leader", action="store_true", help="the zone has the leader")
    arguments = parser.parse_args()
    if subprocess.check_output(["ip", "address", "show", "up"]):
        parser.error("run it in a new network namespace, with `unshare --net`")
    is_impaired = multiprocessing.RawValue("b", False)
    with ExitStack() as stack:
        cluster = Cluster(arguments.binary, stack)
        cluster.connect_zone(arguments.delay_ms / 1000, arguments.loss_percent / 100, is_impaired)
        cluster.start_nodes(arguments.has_leader)
        return cluster.run_workload(is_impaired)


if __name__ == "__main__":
    sys.exit(main())
