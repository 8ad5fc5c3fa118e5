"""A voter whose peers run another release says that they "do not answer", and advises a forced admission.

Trigger: an operator restarts one voter of a 16d2364 cluster with the new release. Its peers are up and
refuse the handshake. Both binaries print `pennon 0.1.0` for `--version`.
Broken promise: O10, O12 and deployment.md ("A node refuses an unknown one, and its error names both
versions"). No node's log and no line of `pennon status` names a version.
Cause: pennon-raft/src/peers.rs reports only a wrong `cluster_secret`, and discards other errors of a probe.
The peers repeat the refusal that a voter of 16d2364 gave. `--control` upgrades them too.
"""

import socket
import struct
import threading
from contextlib import suppress
from pathlib import Path

from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.recorded_release import UpgradedDeployment

# The magic, protocol version 11, the message's size, and node 1 with its nonce.
HELLO = b"PNON" + struct.pack("<HH", 11, 18) + bytes([1, 1]) + bytes(16)


def parse_address(node):
    host, port = node.config["rpc_address"].split(":")
    return host, int(port)


def refuse_handshake():
    cluster.create_cluster()
    with socket.create_connection(parse_address(peers[0]), 30) as connection:
        connection.sendall(HELLO)
        refusal_path.write_bytes(connection.recv(4096))


def repeat_refusal(listener, refusal):
    while True:
        with listener.accept()[0] as connection, suppress(OSError):
            connection.recv(4096)
            connection.sendall(refusal)


def list_lines_with_versions():
    lines = cluster.read_log(voter).splitlines()
    return [line for line in lines if "version 11" in line and "3 for nodes" in line]


with UpgradedDeployment(3, 1) as cluster:
    voter, *peers = cluster.voters
    refusal_path = Path(peers[0].config["data_dir"]) / "refusal.bin"
    cluster.run_released_step(refuse_handshake)
    if IS_CONTROL:
        cluster.start(*cluster.voters)
        finish(cluster.is_ready(voter, 60), "a ready voter", cluster.read_log(voter)[-500:])
    for peer in peers:
        arguments = (socket.create_server(parse_address(peer)), refusal_path.read_bytes())
        threading.Thread(target=repeat_refusal, args=arguments, daemon=True).start()
    cluster.start(voter)
    lines = poll_until(list_lines_with_versions)
    last_line = cluster.read_log(voter).splitlines()[-1]
finish(bool(lines), "a line with both versions", lines or last_line)
