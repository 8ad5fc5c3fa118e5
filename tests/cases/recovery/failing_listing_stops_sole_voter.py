"""The store answers every LIST of the archive with 503. A new sole voter must still take commits."""

import threading

from support.deployment import Deployment
from support.harness import attempt, finish
from support.store_proxies import HandlerProxy, ProxyHandler


def refuse_listing(handler):
    if is_refused := "list-type" in handler.path and "archive" in handler.path:
        handler.send_s3_error(503, "ServiceUnavailable")
    return is_refused


cluster = Deployment(1, 1, latency_ms=(1, 3))
proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address, proxy.intercept_request = cluster.simulator.config["address"], refuse_listing
threading.Thread(target=proxy.serve_forever, daemon=True).start()
cluster.voters[0].config["store"] = cluster.store | {
    "endpoint": f"http://127.0.0.1:{proxy.server_port}"
}
with cluster:
    database = cluster.connect(write_timeout_s=10)
    result, _ = attempt(lambda: database.create_table("t", [{"id": 1}]).append([{"id": 2}]))
finish(not isinstance(result, Exception), "the create and the append land", repr(result))
