"""With HTTP_PROXY set, to_lance must reach the cluster as the connection's other calls do:
directly. The proxy is a mock on loopback that refuses every request, as one without a route to the
cluster does.
"""

import http.server
import os
import threading

from support.harness import FAST_STORE, Cluster, attempt, exit_case

received_keys = []


class RefusingProxy(http.server.BaseHTTPRequestHandler):
    def refuse_request(self):
        received_keys.append(self.headers.get("x-api-key"))
        self.send_error(403)

    do_GET = do_HEAD = do_POST = refuse_request

    def log_message(self, *_):
        pass


proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), RefusingProxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    for name in ("no_proxy", "NO_PROXY", "http_proxy"):
        os.environ.pop(name, None)
    os.environ["HTTP_PROXY"] = f"http://127.0.0.1:{proxy.server_port}"
    snapshot = cluster.connect().create_table("memories", [{"id": 1}], primary_key="id").snapshot()
    assert snapshot.get([1]).num_rows == 1
    assert not received_keys
    result, _ = attempt(lambda: snapshot.to_lance().to_table().num_rows)

actual = (
    type(result).__name__ if isinstance(result, Exception) else result,
    received_keys.count(cluster.key),
)
print(f"expected (row count, proxy requests with the API key) = (1, 0), got {actual}")
exit_case(has_failed=actual != (1, 0))
