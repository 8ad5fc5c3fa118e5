"""The only cache node gets SIGTERM after the last chunk of a 3 MB append, while the network delays
the client's next packet. The client reports `Unavailable`, after which a write must never land, but
the node commits it. The control delays no packet.
"""

import os
import signal
import threading
import time

from support.harness import IS_CONTROL, Cluster, attempt, finish
from support.tcp_proxies import RpcProxy

LAST_VALUE, END_OF_STREAM = b"the last value..", b"\xff\xff\xff\xff\0\0\0\0"

with Cluster("--cache-nodes", 1, "--store-set", "behavior.latency_ms=[600,600]") as cluster:
    node = cluster.caches[0]
    proxy = RpcProxy(cluster, node)
    table = cluster.connect(write_timeout_s=10).create_table(
        "memories", [{"id": 0, "data": b""}], "id"
    )

    def send_and_stop_node(destination, data):
        if LAST_VALUE not in data:
            return destination.sendall(data)
        end_offset = data.index(END_OF_STREAM, data.index(LAST_VALUE)) + len(END_OF_STREAM)
        end_offset = len(data) if IS_CONTROL else end_offset
        destination.sendall(data[:end_offset])
        threading.Timer(0.1, os.kill, [node["pid"], signal.SIGTERM]).start()
        time.sleep(0 if IS_CONTROL else 0.4)
        destination.sendall(data[end_offset:])

    proxy.send_request_bytes = send_and_stop_node
    result, _ = attempt(
        lambda: table.append([{"id": 1, "data": bytes(3_000_000)}, {"id": 2, "data": LAST_VALUE}])
    )
    cluster.kill(node)
    cluster.start(node)
    has_landed = len(cluster.connect().open_table("memories").get([2])) == 1
    is_denied = getattr(result, "kind", "OutcomeUnknown") != "OutcomeUnknown"
    finish(
        not (is_denied and has_landed),
        "a version, OutcomeUnknown, or no row",
        f"{result!r}, and has_landed={has_landed}",
    )
