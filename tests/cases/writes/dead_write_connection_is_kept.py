"""A client's open connections to a table's primary go silent, as when a NAT or firewall loses its
state. New connections work. The client reopens only the read connection, counts the node as
healthy, and every write then times out.
"""

import contextlib
import socket
import threading
import time

from support.harness import IS_CONTROL, attempt, finish
from support.network import require_condition, start_cluster

WRITE_TIMEOUT_S = 20


def forward_bytes(source, target, is_silent):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_silent.is_set():
                target.sendall(data)
        if not is_silent.is_set():
            target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, port, client_flags):
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError, IndexError):
            server, is_silent = socket.create_connection(("127.0.0.1", port)), threading.Event()
            if (
                client.recv(10, socket.MSG_PEEK | socket.MSG_WAITALL)[8] != 1
            ):  # 1 marks a node's handshake.
                client_flags.append(is_silent)
            for pair in [(client, server), (server, client)]:
                threading.Thread(target=forward_bytes, args=(*pair, is_silent), daemon=True).start()


if __name__ == "__main__":
    with start_cluster() as cluster:
        flags_by_node = {node.id: [] for node in cluster.caches}
        cluster.kill(*cluster.caches)
        for node in cluster.caches:
            listener, port = (
                socket.create_server(("127.0.0.1", 0)),
                int(node.config["rpc_address"].split(":")[1]),
            )
            threading.Thread(
                target=run_proxy, args=(listener, port, flags_by_node[node.id]), daemon=True
            ).start()
            cluster.start(node, advertised_rpc_address=f"127.0.0.1:{listener.getsockname()[1]}")
        cluster.wait_until_ready()
        table = cluster.api.connect(write_timeout_s=WRITE_TIMEOUT_S).create_table(
            "memories", [{"id": 0}], primary_key="id"
        )
        require_condition(lambda: table.upsert([{"id": 0}]), "a write lands")
        for is_silent in [] if IS_CONTROL else flags_by_node[cluster.get_primary("memories").id]:
            is_silent.set()
        started_at, failures = time.time(), []
        while (elapsed_s := time.time() - started_at) < 45:
            result, duration_s = attempt(lambda: table.upsert([{"id": 0}]))
            if isinstance(result, Exception):
                _, read_s = attempt(lambda: table.get([0]))
                _, new_client_s = attempt(
                    lambda: cluster.api.connect().open_table("memories").upsert([{"id": 1}])
                )
                failures.append(
                    f"at {elapsed_s:.0f} s: {type(result).__name__} after {duration_s:.0f} s "
                    f"(a read: {read_s:.2f} s, a new client's write: {new_client_s:.2f} s)"
                )
            time.sleep(0.2)
    finish(not failures, "every write lands", failures or "every write lands")
