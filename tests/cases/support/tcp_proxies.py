"""TCP proxies before one node."""

import contextlib
import socket
import threading
import time


class TcpProxy:
    """Calls `before_request(data)` before it forwards a client's bytes to `target_address`."""

    def __init__(self, target_address):
        self.listener, self.target_port = (
            socket.create_server(("127.0.0.1", 0)),
            int(target_address.rsplit(":", 1)[1]),
        )
        self.address, self.before_request = (
            "{}:{}".format(*self.listener.getsockname()),
            lambda data: None,
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in [(client, server, True), (server, client, False)]:
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if is_request:
                    self.before_request(data)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class ReplyProxy(TcpProxy):
    """Calls `before_reply(data)` before it forwards the node's bytes."""

    def copy_bytes(self, source, destination, is_request):
        if is_request:
            return super().copy_bytes(source, destination, is_request)
        while data := source.recv(1 << 20):
            self.before_reply(data)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


class RpcProxy:
    """Forwards the binary transport of one cache node, which it restarts with the proxy's address as the advertised one."""

    def __init__(self, cluster, node):
        self.listener, self.dropped_connections, self.connections = (
            socket.create_server(("127.0.0.1", 0)),
            set(),
            [],
        )
        self.node_port = int(node["rpc_address"].rsplit(":", 1)[1])
        threading.Thread(target=self.accept_connections, daemon=True).start()
        cluster.kill(node)
        cluster.start(
            node, "--advertised-rpc-address", f"127.0.0.1:{self.listener.getsockname()[1]}"
        )

    def drop_open_connections(self):
        """They carry no further byte and are not reset, as after a NAT gateway or a firewall has lost its state."""
        self.dropped_connections.update(self.connections)

    def send_request_bytes(self, destination, data):
        destination.sendall(data)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.node_port))
            except OSError:
                client.close()
                continue
            self.connections += [client, server]
            for arguments in [(client, server, True), (server, client, False)]:
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while (data := source.recv(4 << 20)) and source not in self.dropped_connections:
                self.send_request_bytes(destination, data) if is_request else destination.sendall(
                    data
                )
        if source not in self.dropped_connections:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)


class CatalogProxy:
    """A TCP proxy that can delay the requests of some connections. It drops and reorders no byte of a connection."""

    def __init__(self, port, catalog_port):
        self.listener, self.catalog_port = socket.create_server(("127.0.0.1", port)), catalog_port
        self.is_delayed, self.delayed_event, self.release_event = (
            lambda data: False,
            threading.Event(),
            threading.Event(),
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.catalog_port))
            except OSError:
                client.close()
                continue
            for source, destination in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes,
                    args=(source, destination, source is client),
                    daemon=True,
                ).start()

    def forward_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if is_request and self.is_delayed(data):
                    self.delayed_event.set()
                    self.release_event.wait()
                with contextlib.suppress(OSError):
                    destination.sendall(data)
        time.sleep(0.2)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def start_catalog_proxy(cluster):
    """Restarts the only voter on a free port, with a proxy at its address."""
    voter = cluster.catalogs[0]
    with socket.create_server(("127.0.0.1", 0)) as probe:
        catalog_port = probe.getsockname()[1]
    cluster.kill(voter)
    proxy = CatalogProxy(int(voter["rpc_address"].rsplit(":", 1)[1]), catalog_port)
    cluster.start(voter, "--rpc-address", f"127.0.0.1:{catalog_port}")
    return proxy
