"""A native request of 22 bytes with a read-only key must not take a cache node past memory_bytes.

AdminRequest::Execute holds a Command, and Command::RegisterTable holds deltas. Each run of deleted
rows is expanded before the request is authorized. This run has 50 million rows of 16 bytes.
With --control, the run has one row.
"""

import socket
import struct

from support.harness import FAST_STORE, IS_CONTROL, Cluster, PeakRss, finish


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


with Cluster(
    "--catalog-nodes", 1, "--cache-nodes", 1, "--memory-bytes", "128MiB", *FAST_STORE
) as cluster:
    key = (
        cluster.post("/v1/api-keys", {"name": "reader", "namespace": [], "permission": "read"})
        .json()["api_key"]
        .encode()
    )
    node = cluster.caches[0]
    runs = bytes([1, 0, 0, 0]) + encode_varint(1 if IS_CONTROL else 50_000_000)
    # [Execute, {command: [RegisterTable, {deltas: [{change: {deleted_rows: runs}}]}]}]
    body = bytes.fromhex("8200a1018205a10481a106a100") + bytes([0x40 + len(runs)]) + runs
    host, port = node["rpc_address"].split(":")
    with (
        socket.create_connection((host, int(port)), timeout=60) as connection,
        PeakRss([node], 3000) as peak,
    ):
        hello = b"\0" + encode_varint(len(key)) + key
        connection.sendall(b"PNON" + struct.pack("<HH", 11, len(hello)) + hello)
        connection.recv(4096)
        connection.sendall(struct.pack("<IIIB", len(body), 0, 1, 7) + body)
        print(len(body), "bytes; reply:", connection.recv(4096)[13:])
    finish(peak.mib <= 128, "a peak RSS within 128 MiB", f"{peak.mib} MiB")
