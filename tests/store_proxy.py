"""A proxy between the cache nodes and the store simulator that can delay one request."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster import Cluster, start_cluster

Reply = tuple[int, list[tuple[str, str]], bytes]


class StoreProxy(ThreadingHTTPServer):
    """Refuses the first request that `is_delayed` accepts, and keeps it in `send_delayed`."""

    request_queue_size = 128

    def __init__(self, data_directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.data_directory = data_directory
        self.is_delayed: Callable[[str, bytes], bool] = lambda method, target: False
        self.is_refused: Callable[[str, bytes], bool] = lambda method, target: False
        self.delay_reply: Callable[[str, bytes], None] = lambda method, target: None
        self.send_delayed: Callable[[], Reply] | None = None

    def send_to_store(self, method: str, path: str, headers: dict[str, str], body: bytes) -> Reply:
        lines = next(self.data_directory.glob("store*.toml")).read_text().splitlines()
        address = next(line.split('"')[1] for line in lines if line.startswith("address"))
        connection = http.client.HTTPConnection(address, timeout=30)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()
        finally:
            connection.close()


class ProxyHandler(BaseHTTPRequestHandler):
    server: StoreProxy

    def forward_request(self) -> None:
        proxy, body = self.server, self.rfile.read(int(self.headers.get("content-length", 0)))
        send = partial(proxy.send_to_store, self.command, self.path, dict(self.headers), body)
        request = self.command, self.path.encode() + body
        is_delayed = proxy.send_delayed is None and proxy.is_delayed(*request)
        if is_delayed:
            proxy.send_delayed = send
        if is_delayed or proxy.is_refused(*request):
            self.send_error(403)
            return
        status, headers, reply_body = send()
        proxy.delay_reply(*request)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply_body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


@contextmanager
def start_proxied_cluster(directory: Path, *arguments: str) -> Iterator[tuple[Cluster, StoreProxy]]:
    with StoreProxy(directory / "data") as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        endpoint = f'--cache-set=store.endpoint="http://127.0.0.1:{proxy.server_port}"'
        try:
            with start_cluster(directory, "--cache-nodes=1", endpoint, *arguments) as cluster:
                yield cluster, proxy
        finally:
            proxy.shutdown()
