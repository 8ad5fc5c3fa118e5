"""The last PUT of a deregistration fails, so the call answers that the catalog will make the
directory writable. Every catalog disk is lost before the next round of cleanup. After `pennon
restore` the table is in no catalog and Lance can never write it. --control only restarts the
cluster.
"""

import threading
import time

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result, wait_until
from support.store_proxies import HandlerProxy, ProxyHandler

FENCE_PADDING = b"\xfa\xff\xff\xff\x0f"
refusal_event = threading.Event()


def refuse_fence_removal(handler):
    if is_refused := handler.command == "PUT" and FENCE_PADDING in handler.body:
        refusal_event.set()
        handler.send_s3_error(403, "AccessDenied")
    return is_refused


def append_row():
    options = cluster.get_storage_options()
    rows = pa.table({"id": [2]})
    return attempt(lambda: lance.write_dataset(rows, uri, mode="append", storage_options=options))[
        0
    ]


cluster = Deployment(voter_count=1, cache_count=1, latency_ms=(1, 2))
proxy = HandlerProxy(("127.0.0.1", 0), ProxyHandler)
proxy.store_address = cluster.simulator.config["address"]
proxy.intercept_request = refuse_fence_removal
threading.Thread(target=proxy.serve_forever, daemon=True).start()
endpoint = f"http://127.0.0.1:{proxy.server_port}"
cluster.caches[0].config["store"] = cluster.store | {"endpoint": endpoint}
with cluster:
    table = cluster.connect().create_table("t", pa.table({"id": [1]}))
    uri = f"s3://pennon/{table.describe().location}"
    print(cluster.post("table/t/deregister").text[:160])
    assert refusal_event.is_set(), "the proxy refused no PUT"
    cluster.voters[0].config["cleanup_interval_ms"] = 200
    cluster.voters[0].config["transaction_lifetime_s"] = 4
    if IS_CONTROL:
        cluster.stop(*cluster.voters)
        cluster.start(*cluster.voters)
    else:
        # A cluster that is created sooner skips table ids in the restore, which claims the bucket.
        time.sleep(2)
        cluster.recreate_cluster()
        cluster.require_command("restore")
    is_writable = wait_until(lambda: not isinstance(append_row(), Exception), 30)
    finish(is_writable, "plain Lance appends to the table", format_result(append_row()))
