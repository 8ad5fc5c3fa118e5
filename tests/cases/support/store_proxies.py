"""HTTP proxies between a node and the store simulator."""

import contextlib
import glob
import http.client
import http.server
import threading
import urllib.parse

from support.harness import Cluster


class StoreProxy(http.server.ThreadingHTTPServer):
    """Forwards requests to `store_address`, unless `intercept(method, path, body, headers)` returns a reply."""

    request_queue_size = 128

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), StoreProxyHandler)
        self.store_address = urllib.parse.urlparse(cluster.ready["store"]["endpoint"]).netloc
        self.endpoint, self.intercept = (
            f"http://127.0.0.1:{self.server_port}",
            lambda *request: None,
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def send_request(self, method, path, body, headers):
        with contextlib.closing(http.client.HTTPConnection(self.store_address)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()


class StoreProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        request = (
            self.command,
            self.path,
            body,
            {name.lower(): value for name, value in self.headers.items()},
        )
        status, headers, reply = self.server.intercept(*request) or self.server.send_request(
            *request
        )
        self.send_response_only(status)
        headers = {
            name.lower(): value for name, value in headers if name.lower() != "transfer-encoding"
        }
        for name, value in {"content-length": len(reply), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


def start_store_proxy(cluster, node, *arguments, prefix=()):
    """Restarts `node` with a proxy as its store endpoint."""
    proxy = StoreProxy(cluster)
    cluster.kill(node)
    cluster.start(node, "--store-endpoint", proxy.endpoint, *arguments, prefix=prefix)
    return proxy


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def call_store(self):
        with contextlib.closing(
            http.client.HTTPConnection(self.server.get_store_address(), timeout=60)
        ) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()

    def send_reply(self, status, headers, body, sent_bytes=None):
        self.send_response_only(status)
        for name, value in headers:
            if self.command == "HEAD" or name.lower() not in (
                "transfer-encoding",
                "content-length",
            ):
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:sent_bytes])
        self.close_connection = sent_bytes is not None

    def send_s3_error(self, status, code):
        self.send_reply(
            status, [], f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
        )

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if not self.server.intercept_request(self):
            self.send_reply(*self.call_store())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request


class HandlerProxy(http.server.ThreadingHTTPServer):
    """`intercept_request(handler)` returns True if it has answered the request."""

    request_queue_size, daemon_threads, store_address = 1024, True, None

    def intercept_request(self, handler):
        return False

    def handle_error(self, *_):
        pass

    def get_store_address(self):
        if self.store_address is None:
            lines = open(glob.glob(f"{self.cluster.dir}/data/store*.toml")[0]).read().splitlines()
            self.store_address = next(
                line.split('"')[1] for line in lines if line.startswith("address")
            )
        return self.store_address


class ProxiedCluster(Cluster):
    def __init__(self, *arguments):
        self.proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
        self.proxy.cluster = self
        threading.Thread(target=self.proxy.serve_forever, daemon=True).start()
        super().__init__(
            *arguments, f'--cache-set=store.endpoint="http://127.0.0.1:{self.proxy.server_port}"'
        )
