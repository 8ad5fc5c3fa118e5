"""The store refuses PUTs for a few seconds, as for a full quota, and the catalog's leader restarts
meanwhile. Every running cache node exits, so cached reads stop and do not return with the store.
The restarted voter exits too. With --control the leader does not restart.
"""

import signal
import threading
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.store_proxies import HandlerProxy, ProxyHandler


def refuse_put(handler):
    if handler.command == "PUT":
        handler.send_s3_error(403, "QuotaExceeded")
    return handler.command == "PUT"


cluster = Deployment(cache_count=2, latency_ms=(1, 2))
proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address = cluster.simulator.config["address"]
threading.Thread(target=proxy.serve_forever, daemon=True).start()
cluster.store["endpoint"] = f"http://127.0.0.1:{proxy.server_port}"
with cluster:
    table = cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    assert table.get(keys=[1]).num_rows == 1
    leader = cluster.get_leader()
    proxy.intercept_request = refuse_put
    if not IS_CONTROL:
        cluster.stop(leader, signal_number=signal.SIGTERM)
        cluster.start(leader)
    time.sleep(5)
    proxy.intercept_request = lambda handler: False
    time.sleep(3)
    exit_statuses = [node.process.poll() for node in [*cluster.caches, leader]]
    row_count, _ = attempt(lambda: table.get(keys=[1]).num_rows)
    finish(
        exit_statuses == [None] * 3 and row_count == 1 and cluster.is_ready(leader, 60),
        "both cache nodes and the restarted voter keep running, and get returns 1 row",
        f"exit statuses {exit_statuses}; get: {format_result(row_count)}; "
        f"log: {cluster.read_log(cluster.caches[0]).splitlines()[-1][:250]}",
    )
