"""The store answers 503 to the upload of a row, and the node is paused before its retry. The client repeats
the upsert on another node, deletes the row and purges the table, which reports success. The node then
resumes and uploads the row.

The purge must fail and name the node, and its repeat must erase the upload. With --control the node
resumes before the delete.
"""

import contextlib
import os
import signal
import threading

from support.deployment import poll_until
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    attempt,
    finish,
    format_result,
    wait_until,
)
from support.purges import create_secret, find_objects, is_incomplete
from support.store_proxies import start_store_proxy

import pennon

SECRET = create_secret()
ROWS = [{"id": 7, "text": SECRET}]
paused_nodes, is_resumed = [], threading.Event()


def pause_uploader(node, method, _path, body, _headers):
    if method == "PUT" and SECRET.encode() in body and not is_resumed.is_set():
        if not paused_nodes:
            paused_nodes.append(node)
            os.kill(node["pid"], signal.SIGSTOP)
        if node in paused_nodes:
            return 503, [], b"<Error><Code>SlowDown</Code><Message>SlowDown</Message></Error>"


def resume_node():
    is_resumed.set()
    for node in paused_nodes:
        os.kill(node["pid"], signal.SIGCONT)


with Cluster("--catalog-nodes", 1, *FAST_STORE) as cluster, contextlib.ExitStack() as stack:
    stack.callback(resume_node)
    for node in cluster.caches:
        proxy = start_store_proxy(cluster, node)
        proxy.intercept = lambda *request, node=node: pause_uploader(node, *request)
    database = pennon.connect([node["url"] for node in cluster.caches], cluster.key)
    table = database.create_table("t", [{"id": 1, "text": "public"}], primary_key="id")
    # The client leaves the paused node by itself.
    table.upsert(ROWS)
    assert paused_nodes, "no PUT contained SECRET"
    if IS_CONTROL:
        resume_node()
    table.delete(keys=[7])
    result, _ = attempt(table.purge)
    resume_node()
    if is_incomplete(result, paused_nodes[0]["id"]):
        result = poll_until(table.purge, 120)
    copies = wait_until(lambda: find_objects(cluster.ready["store"], SECRET), 5)
finish(
    isinstance(result, pennon.PurgeReport) and not copies,
    "no object gets the row after a purge has succeeded",
    f"{format_result(result)}; copies: {copies}",
)
