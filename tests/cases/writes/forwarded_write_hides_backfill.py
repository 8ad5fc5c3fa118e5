# expected-failure: strict
"""An upsert that omits a column lands over a backfill that has followed its arrival at a node.

Trigger: the upsert's transaction id comes from a clock that is 5 s ahead. The node forwards it to the
table's primary, and the network delays that message while pylance backfills a column. With --control
the id has the right time.

Effect: the upsert gets 200 instead of `Conflict`, and the new column is computed from the old value.
"""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish
from support.lance_clients import build_table_options
from support.tcp_proxies import TcpProxy

MARKER, delayed_event, release_event = "delayed upsert", threading.Event(), threading.Event()


def delay_upsert(data):
    if MARKER.encode() in data and not delayed_event.is_set():
        delayed_event.set()
        release_event.wait(30)


def send_upsert(node):
    issued_id = uuid.UUID(cluster.post("transaction-id").json()["transaction_id"])
    return cluster.post(
        "table/t/merge_insert",
        pa.table({"id": [1], "price": [500], "note": [MARKER]}),
        node=node,
        on="id",
        when_matched_update_all="true",
        when_not_matched_insert_all="true",
        transaction_id=str(uuid.UUID(int=issued_id.int + (0 if IS_CONTROL else 5000 << 80))),
    )


cluster = Deployment(1, 2, latency_ms=(0, 0))
for node in cluster.caches:
    proxy = TcpProxy(node.config["rpc_address"])
    node.config["advertised_rpc_address"], proxy.before_request = proxy.address, delay_upsert
with cluster:
    cluster.connect().create_table("t", [{"id": 1, "price": 10, "note": ""}], "id")
    time.sleep(2)
    placement = cluster.require_command("placement", "t")
    primary = min(cluster.caches, key=lambda node: placement.index(str(node.id)))
    [other_node] = [node for node in cluster.caches if node is not primary]
    options = build_table_options(cluster, url=primary.url)
    dataset = lance.dataset(**options)
    dataset.to_table()
    pending_response = ThreadPoolExecutor(1).submit(send_upsert, other_node)
    assert delayed_event.wait(10), placement
    dataset.add_columns({"doubled": "price * 2"})
    release_event.set()
    response, [row] = pending_response.result(), lance.dataset(**options).to_table().to_pylist()
assert response.status_code in [200, 409], response.text
finish(row["doubled"] == 2 * row["price"], "409, and doubled == 2 * price", (response.text, row))
