# load: heavy
"""Appends 3,400,000 rows with 36-byte keys (within the limits and the default memory_bytes) over 1
Gbit/s links between voters. The append never lands, and each retry deposes the leader and stalls
every table. `--control` sends the same rows in 20 appends over the same links.
"""

import multiprocessing
import os
import socket
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import NetworkCluster, now

ROW_COUNT, KEY_BYTES, TIMEOUT_S = 3_400_000, 36, 40
LINK_BYTES_PER_S = float(os.environ.get("LINK_GBIT_PER_S", 1)) * 1e9 / 8
APPEND_COUNT = 20 if IS_CONTROL else 1


def copy_stream(source, target):
    buffer, idle_at = memoryview(bytearray(1 << 18)), now()
    with suppress(OSError):
        while size := source.recv_into(buffer):
            target.sendall(buffer[:size])
            idle_at = max(idle_at, now() - 0.01) + size / LINK_BYTES_PER_S
            time.sleep(max(0, idle_at - now()))
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_rate_limited_proxy(listener, target_port):
    while client := listener.accept()[0]:
        with suppress(OSError):
            server = socket.create_connection(("127.0.0.1", target_port))
            for source, target in [(client, server), (server, client)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_stream, args=(source, target), daemon=True).start()
        client = None


def get_term(cluster):
    return int(max(cluster.get_metrics(voter)["pennon_raft_term"] for voter in cluster.voters))


with tempfile.TemporaryDirectory(prefix="pennon-") as directory:
    cluster, peers = NetworkCluster(Path(directory), cache={"memory_bytes": 1 << 30}), []
    for voter in cluster.voters:
        listener, port = (
            socket.create_server(("127.0.0.1", 0)),
            int(voter.config["rpc_address"].split(":")[1]),
        )
        peers.append({"id": voter.id, "address": f"127.0.0.1:{listener.getsockname()[1]}"})
        voter.config["peers"] = peers
        context = multiprocessing.get_context("fork")
        cluster.proxies.append(
            context.Process(target=run_rate_limited_proxy, args=(listener, port), daemon=True)
        )
    for node in cluster.caches:
        node.config["catalog_addresses"] = [peer["address"] for peer in peers]
    with cluster:
        other_table = cluster.api.connect().create_table(
            "other", [{"id": 1, "value": 0}], primary_key="id"
        )
        bulk_table = cluster.api.connect().create_table(
            "bulk", [{"id": "first", "value": 0}], primary_key="id"
        )
        offsets = np.arange(ROW_COUNT + 1, dtype=np.int32) * KEY_BYTES
        characters = os.urandom(ROW_COUNT * KEY_BYTES // 2).hex().encode()
        keys = pa.StringArray.from_buffers(
            ROW_COUNT, pa.py_buffer(offsets), pa.py_buffer(characters)
        )
        rows, outcomes = pa.table({"id": keys, "value": np.zeros(ROW_COUNT, np.int64)}), []

        def append_rows():
            try:
                for offset in range(0, ROW_COUNT, ROW_COUNT // APPEND_COUNT):
                    bulk_table.append(rows.slice(offset, ROW_COUNT // APPEND_COUNT))
                outcomes.append("landed")
            except Exception as error:
                outcomes.append(repr(error))

        first_term, deadline, latencies_s = get_term(cluster), now() + TIMEOUT_S, []
        threading.Thread(target=append_rows, daemon=True).start()
        while not outcomes and now() < deadline:
            start = now()
            other_table.upsert([{"id": 1, "value": 1}])
            latencies_s.append(now() - start)
        election_count, outcome = (
            get_term(cluster) - first_term,
            ([*outcomes, f"pending after {TIMEOUT_S} s"])[0],
        )

stalls_s = [round(latency_s, 1) for latency_s in latencies_s if latency_s > 1]
finish(
    outcome == "landed" and election_count == 0,
    "the append lands, with no election",
    f"append: {outcome}; {election_count} elections; one-row commits to another table that took over 1 s: {stalls_s}",
)
