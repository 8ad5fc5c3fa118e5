# load: heavy
"""While any request waits in the pool `large`, a client on a 5 Mbit/s link loses its connection in
every attempt of a 1.5 MB append.
"""

import contextlib
import os
import socket
import threading
import time

import numpy as np
import pyarrow as pa
import tomllib
from support.harness import Cluster, attempt, exit_case, ipc

import pennon

LINK_BYTES_PER_S = 625_000


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16_384):
            time.sleep(len(data) / LINK_BYTES_PER_S)
            destination.sendall(data)
    for endpoint in (source, destination):
        with contextlib.suppress(OSError):
            endpoint.shutdown(socket.SHUT_RDWR)


def run_proxy(address):
    while True:
        client, server = listener.accept()[0], socket.create_connection(address.split(":"))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def run_bulk_load():
    while not is_done:
        attempt(lambda: cluster.post("/v1/table/bulk/insert", bulk_body))


listener, is_done = socket.create_server(("127.0.0.1", 0)), False
rows = pa.table({"v": [os.urandom(50_000) for _ in range(30)]})
bulk_rows = pa.table(
    {f"c{index}": np.zeros(400_000) for index in range(10)}
)  # 32 MB that compress well.
bulk_body = ipc(bulk_rows, rows_per_batch=40_000)
advertised_address = f'advertised_rpc_address="127.0.0.1:{listener.getsockname()[1]}"'
with Cluster(
    "--cache-nodes", 1, "--catalog-nodes", 1, "--cache-set", advertised_address
) as cluster:
    with open(cluster.caches[0]["config_file"], "rb") as config_file:
        threading.Thread(
            target=run_proxy, args=[tomllib.load(config_file)["rpc_address"]], daemon=True
        ).start()
    database = cluster.connect(write_timeout_s=30)
    table, bulk_table = (
        database.create_table("t", rows.schema),
        database.create_table("bulk", bulk_rows.schema),
    )
    _, idle_s = attempt(lambda: table.append(rows))
    with bulk_table.pause_compaction():
        for _ in range(12):
            threading.Thread(target=run_bulk_load, daemon=True).start()
        time.sleep(2)
        result, loaded_s = attempt(lambda: table.append(rows))
        is_done = True
print(
    f"expected a commit in about {idle_s:.1f} s, as on the idle node; got {type(result).__name__} after {loaded_s:.0f} s beside 12 bulk writers"
)
exit_case(has_failed=not (isinstance(result, pennon.CommitResult) and loaded_s < 15))
