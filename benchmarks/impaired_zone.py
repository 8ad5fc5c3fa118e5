"""Counts the degraded seconds while one of three zones has packet loss or extra delay.

The zone's nodes run in their own network namespace, behind a relay of IP packets. The other nodes,
the store and all agents are outside it. Needs root and Linux; the host's network is not touched:

    unshare --net python benchmarks/impaired_zone.py --delay-ms 20 --has-leader
"""

import argparse
import collections
import fcntl
import multiprocessing
import os
import random
import select
import struct
import sys
import time
from contextlib import ExitStack
from typing import Any

from namespace_cluster import OUTSIDE_HOST, Cluster

ZONE_HOST, MTU = "10.0.0.2", 9000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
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


def connect_zone(cluster: Cluster, delay_s: float, loss: float, is_impaired: Any) -> None:
    tunnels = [open_tunnel("outside"), open_tunnel("zone")]
    cluster.configure_device([], "outside", OUTSIDE_HOST)
    cluster.create_namespace([3, 6, 9], ZONE_HOST, "zone")
    for source, target in [tunnels, tunnels[::-1]]:
        arguments = (source, target, delay_s / 2, loss, is_impaired)
        relay = multiprocessing.get_context("fork").Process(None, relay_packets, args=arguments)
        relay.start()
        cluster.stack.callback(relay.kill)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/pennon")
    parser.add_argument("--delay-ms", type=float, default=0, help="added to the round trip")
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--has-leader", action="store_true", help="the zone has the leader")
    arguments = parser.parse_args()
    is_impaired = multiprocessing.RawValue("b", False)
    with ExitStack() as stack:
        cluster = Cluster(arguments.binary, stack)
        connect_zone(cluster, arguments.delay_ms / 1000, arguments.loss_percent / 100, is_impaired)
        cluster.start_nodes(
            [3] if arguments.has_leader else [1, 2], {}, {"memory_bytes": 512 << 20}
        )
        steps = [
            (FAULT_START_S, lambda: setattr(is_impaired, "value", True)),
            (FAULT_START_S + FAULT_DURATION_S, lambda: setattr(is_impaired, "value", False)),
        ]
        return cluster.run_workload(WORKLOAD, steps)


if __name__ == "__main__":
    sys.exit(main())
