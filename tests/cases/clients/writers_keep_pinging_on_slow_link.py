# expected-failure: race
# load: heavy
"""Six cache nodes are behind a round trip of 30 ms. Ten clients each commit 13 times a second, and
fetch nothing. The store pauses once for 1 s, which makes a write late. 10 s later, the clients still
send pings with every commit. With --control the link has no delay.
"""

import asyncio
import contextlib
import multiprocessing
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pyarrow as pa
from support.deployment import poll_until
from support.harness import IS_CONTROL, finish, wait_until
from support.placement import Traffic, connect_all, pause_nodes, start_cluster

CLIENT_COUNT, COMMITS_PER_S, TABLE_COUNT = 10, 13, 24
ONE_WAY_DELAY_S = 0 if IS_CONTROL else 0.015
TCP_INFO_DATA_SEGS_OUT_OFFSET = 156


async def relay_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(ONE_WAY_DELAY_S, writer.write, data)
    loop.call_later(ONE_WAY_DELAY_S, writer.close)


async def serve_listener(listener, node):
    async def serve_connection(reader, writer):
        with contextlib.suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection(
                *node["rpc_address"].split(":")
            )
            for stream in (writer, node_writer):
                stream.get_extra_info("socket").setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_NODELAY, 1
                )
            await asyncio.gather(relay_bytes(reader, node_writer), relay_bytes(node_reader, writer))
        writer.close()

    await (await asyncio.start_server(serve_connection, sock=listener)).serve_forever()


async def serve_listeners():
    await asyncio.gather(*map(serve_listener, listeners, cluster.caches))


def count_sent_segments():
    """The TCP segments with data that this process has sent on its open connections to `ports`."""
    segment_count = 0
    for connection in psutil.Process().net_connections("tcp"):
        if connection.raddr and connection.raddr.port in ports:
            with (
                contextlib.suppress(OSError),
                socket.fromfd(connection.fd, socket.AF_INET, socket.SOCK_STREAM) as duplicate,
            ):
                info = duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
                field = info[TCP_INFO_DATA_SEGS_OUT_OFFSET:][:4]
                segment_count += int.from_bytes(field, sys.byteorder)
    return segment_count


def measure_segments_per_commit():
    segment_count, commit_count = count_sent_segments(), traffic.success_count
    time.sleep(8)
    assert wait_until(lambda: traffic.success_count > commit_count, 120), traffic.errors
    return (count_sent_segments() - segment_count) / (traffic.success_count - commit_count)


def open_tables(client):
    return [poll_until(lambda: client.open_table(name)) for name in names]


def append_row(generator):
    handles[generator.integers(CLIENT_COUNT)][generator.integers(TABLE_COUNT)].append(row)


with start_cluster(node_count=6, disk_mib=0, memory_mib=256) as cluster:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in cluster.caches]
    ports = [listener.getsockname()[1] for listener in listeners]
    proxy = multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(serve_listeners()), daemon=True
    )
    proxy.start()
    for node, port in zip(cluster.caches, ports, strict=True):
        cluster.kill(node)
        cluster.start(node, "--advertised-rpc-address", f"127.0.0.1:{port}")
    names, row = [f"table{index}" for index in range(TABLE_COUNT)], pa.table({"value": [1]})
    database = connect_all(cluster)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: database.create_table(name, row), names))
        handles = list(pool.map(open_tables, [connect_all(cluster) for _ in range(CLIENT_COUNT)]))
    with Traffic(append_row, rate=CLIENT_COUNT * COMMITS_PER_S, thread_count=40) as traffic:
        time.sleep(4)
        earlier_ratio = measure_segments_per_commit()
        with pause_nodes([cluster.store]):
            time.sleep(1)
        time.sleep(10)
        later_ratio = measure_segments_per_commit()
    proxy.kill()

finish(
    later_ratio <= 1.5,
    "at most 1.5 segments for each commit, 10 s after the store's pause",
    f"{later_ratio:.2f}, and {earlier_ratio:.2f} before it; {traffic.errors.total()} commits failed",
)
