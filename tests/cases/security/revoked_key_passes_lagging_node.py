"""A key is revoked while a cache node is cut off from the catalog. Requests that the key's client
starts 3 s after `keys revoke` has returned wait for that node. When its link returns, a `latest`
read returns a row that was committed after the revocation, and a delete is committed. With
--control the link does not stall.
"""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

CLIENT_COUNT = 8


def forward_bytes(source, destination, is_lagging_link):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_lagging_link:
                link_is_up.wait()
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy():
    while True:
        client, (_, port) = listener.accept()
        with contextlib.suppress(OSError, psutil.Error):
            connections = (
                psutil.Process(lagging_node.process.pid).net_connections()
                if lagging_node.process
                else []
            )
            is_lagging_link = any(connection.laddr.port == port for connection in connections)
            server = socket.create_connection(tuple(voter.config["rpc_address"].split(":")))
            for sockets in [(client, server), (server, client)]:
                threading.Thread(
                    target=forward_bytes, args=(*sockets, is_lagging_link), daemon=True
                ).start()


cluster, listener, link_is_up = (
    Deployment(voter_count=1, cache_count=2, latency_ms=(0, 0)),
    socket.create_server(("127.0.0.1", 0)),
    threading.Event(),
)
(voter,), (other_node, lagging_node) = cluster.voters, cluster.caches
voter.config["peers"][0]["address"] = proxy_address = "{}:{}".format(*listener.getsockname())
for node in cluster.caches:
    node.config["catalog_addresses"] = [proxy_address]
link_is_up.set()
threading.Thread(target=run_proxy, daemon=True).start()
with cluster, ThreadPoolExecutor(2 * CLIENT_COUNT) as executor:
    cluster.require_command("namespaces", "create", "tenant")
    api_key = cluster.require_command(
        "keys", "create", "agents", "--namespace", "tenant", "--permission", "write"
    )
    root_table = cluster.connect().create_table(
        "tenant$t", [{"id": key} for key in range(CLIENT_COUNT)], primary_key="id"
    )
    tables = [cluster.connect(api_key).open_table("tenant$t") for _ in range(CLIENT_COUNT)]
    # Each client opens its read and write connections to `lagging_node`.
    cluster.stop(other_node)
    for table in tables:
        table.get([0]), table.delete([-1])
    cluster.start(other_node)
    cluster.require_ready()
    if not IS_CONTROL:
        link_is_up.clear()
    time.sleep(2)
    cluster.require_command("keys", "revoke", "agents")
    root_table.append([{"id": 100}])
    cluster.stop(other_node)
    time.sleep(3)
    reads = [
        executor.submit(attempt, lambda table=table: table.get([100]).num_rows) for table in tables
    ]
    deletes = [
        executor.submit(attempt, lambda key=key: tables[key].delete([key]))
        for key in range(CLIENT_COUNT)
    ]
    time.sleep(0.05)
    link_is_up.set()
    read_count = sum(future.result()[0] == 1 for future in reads)
    outcomes = {type(future.result()[0]).__name__ for future in deletes}
    deleted_count = CLIENT_COUNT - root_table.get(list(range(CLIENT_COUNT))).num_rows
    finish(
        read_count == deleted_count == 0,
        "the revoked key reads no later row and deletes none",
        f"{read_count} reads returned the later row; {deleted_count} rows were deleted, with the outcomes {outcomes}",
    )
