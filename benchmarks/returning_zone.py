"""Cuts the leader's zone off, lets it return, and then kills another zone, over slow, noisy links.

Each node has its own network namespace and a link of limited rate, which stalls at random. Each
cache node has the commits of one of Hubline's. Needs root and Linux, and does not touch the host's
network:

    unshare --net python benchmarks/returning_zone.py
"""

import argparse
import collections
import json
import math
import random
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

from namespace_cluster import (
    CACHE_IDS,
    OUTSIDE_HOST,
    VOTER_IDS,
    Cluster,
    get_zone_number,
    run_ip_commands,
)

NODE_IDS = [*VOTER_IDS, *CACHE_IDS]
CUT_AT_S, FINAL_DURATION_S = 5, 12
# `read_rate` by 1 changes nothing. It gives the cut an event, to which degraded seconds belong.
WORKLOAD = f"""seed = 41
warmup_s = 8
cluster = {{zones = 3}}
read = {{rate = 8000, connections = 2000, drift_rate = 0.001}}
write = {{rate = 1600, writers = 40}}
pass = {{fetch_p99_ms = 60, commit_p99_ms = 2000}}
event = [{{at_s = {CUT_AT_S}, duration_s = 2, action = "read_rate", value = 1, degraded_s = 2}}]
[data]
tables = 960
rows = 250_000
"""
COUNTERS = {
    "copied MB": ("pennon_warmed_bytes_total", 1e6),
    "store loads": ("pennon_row_extent_store_loads_total", 1),
    "misses": ("pennon_fetch_misses_total", 1),
}


def build_shaping_command(device: str, megabytes_per_s: float) -> str:
    """The burst takes 0.3 ms at that rate, and at least one packet."""
    burst_bytes = max(9100, int(megabytes_per_s * 300))
    shape = f"rate {megabytes_per_s}mbps burst {burst_bytes}b limit 16mb"
    return f"qdisc replace dev {device} root tbf {shape}\n"


def connect_nodes(cluster: Cluster, megabytes_per_s: float) -> None:
    run_ip_commands([], "link add name switch type bridge")
    cluster.configure_device([], "switch", OUTSIDE_HOST)
    for node_id in NODE_IDS:
        commands = f"""link add name port{node_id} type veth peer name uplink
            link set port{node_id} mtu 9000 master switch up"""
        run_ip_commands([], commands)
        prefix = cluster.create_namespace([node_id], f"10.0.0.{10 + node_id}", "uplink")
        run_ip_commands(prefix, build_shaping_command("uplink", megabytes_per_s), "tc")
        run_ip_commands([], build_shaping_command(f"port{node_id}", megabytes_per_s), "tc")


def stall_link(process: Any, node_id: int, megabytes_per_s: float) -> None:
    """Slows the link to `node_id` to 0.1% for 2 to 30 ms at a time, a quarter of the time."""
    with suppress(OSError, ValueError):
        while True:
            for share, duration_s in [
                (0.001, random.uniform(0.002, 0.03)),
                (1, random.random() / 10),
            ]:
                command = build_shaping_command(f"port{node_id}", share * megabytes_per_s)
                process.stdin.write(command.encode())
                time.sleep(duration_s)


def list_zone_nodes(zone_number: int) -> list[int]:
    return [it for it in NODE_IDS if get_zone_number(it) == zone_number]


def connect_zone(zone_number: int, is_connected: bool) -> None:
    node_ids = list_zone_nodes(zone_number)
    setting = "master switch" if is_connected else "nomaster"
    run_ip_commands([], "".join(f"link set port{it} {setting}\n" for it in node_ids))


def kill_zone(cluster: Cluster, zone_number: int) -> None:
    for node_id in list_zone_nodes(zone_number):
        cluster.processes[node_id].kill()


def read_metrics(cluster: Cluster, node_id: int, samples: dict[int, Any], second: int) -> None:
    url = f"http://{cluster.get_metrics_address(node_id)}/metrics"
    request = urllib.request.Request(
        url, None, {"Authorization": f"Bearer {cluster.metrics_token}"}
    )
    with suppress(OSError), urllib.request.urlopen(request, timeout=0.9) as reply:
        lines = [it.rsplit(" ", 1) for it in reply.read().decode().splitlines() if it[:1] == "p"]
        samples[second][node_id] = {name: float(value) for name, value in lines}


def print_seconds(series: list[dict[str, Any]], samples: dict[int, Any]) -> None:
    print("second", "p99 ms", "failed", "late", *COUNTERS, "least copy limit MB/s", sep=" | ")
    for point in series:
        before, after = samples[point["time_s"]], samples[point["time_s"] + 1]
        nodes = [(before[it], after[it]) for it in CACHE_IDS if it in before and it in after]
        increases = [
            sum(new.get(name, 0) - old.get(name, 0) for old, new in nodes) / unit
            for name, unit in COUNTERS.values()
        ]
        limits = [it.get("pennon_copy_limit_bytes_per_second", 0) / 1e6 for _, it in nodes]
        p99_ms = math.inf if point["fetch_p99_ms"] is None else point["fetch_p99_ms"]
        figures = [point["time_s"], p99_ms, point["failed_fetch_count"]]
        figures += [point["late_fetch_count"], *increases, min(limits, default=0)]
        print(*(f"{it:7.0f}" for it in figures))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/pennon")
    parser.add_argument("--link-mb-per-s", type=float, default=300)
    parser.add_argument("--outage-s", type=int, default=40, help="copies are replaced after 80%%")
    parser.add_argument("--interval-s", type=int, default=10, help="from the return to the kill")
    arguments, bench_arguments = parser.parse_known_args()
    return_at_s = CUT_AT_S + arguments.outage_s
    kill_at_s = return_at_s + arguments.interval_s
    duration_s = kill_at_s + FINAL_DURATION_S
    with ExitStack() as stack:
        cluster = Cluster(arguments.binary, stack)
        connect_nodes(cluster, arguments.link_mb_per_s)
        cache_config = {"memory_bytes": 3 << 30}
        cluster.start_nodes([1], {"replication_delay_s": arguments.outage_s * 4 // 5}, cache_config)
        shaper = cluster.start_process(["tc", "-batch", "-"], stdin=subprocess.PIPE, bufsize=0)
        samples: dict[int, Any] = collections.defaultdict(dict)
        steps: list[Any] = [
            (CUT_AT_S, partial(connect_zone, 1, False)),
            (return_at_s, partial(connect_zone, 1, True)),
            (kill_at_s, partial(kill_zone, cluster, 2)),
        ]
        # The audit needs every voter.
        steps += [(duration_s + 1, partial(cluster.restart_node, it)) for it in list_zone_nodes(2)]
        for node_id in CACHE_IDS:
            stall = partial(stall_link, shaper, node_id, arguments.link_mb_per_s)
            steps.append((-5, threading.Thread(target=stall, daemon=True).start))
            read = partial(read_metrics, cluster, node_id, samples)
            steps += [(second, partial(read, second)) for second in range(duration_s + 1)]
        path = cluster.directory / "report.json"
        options = ["--json", path, "--correctness-only", "--set", f"duration_s={duration_s}"]
        exit_code = cluster.run_workload(WORKLOAD, steps, *options, *bench_arguments)
        print(f"the zone returns at {return_at_s} s, and another is killed at {kill_at_s} s")
        print_seconds(json.loads(path.read_text())["series"], samples)
        return exit_code


if __name__ == "__main__":
    sys.exit(main())
