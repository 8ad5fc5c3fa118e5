"""Restarts the nodes of `pennon dev` one at a time, and keeps a load on them that checks itself."""

import os
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any

from cluster import BINARY, Cluster, wait_until
from node_process import Node, is_ready, stop_node

import pennon


class NodeRestarter:
    """Updates the `pid` of each node that it restarts, and kills those processes at its exit."""

    def __init__(self, cluster: Cluster) -> None:
        self.nodes = cluster.get_nodes("catalog") + cluster.get_nodes("cache")
        self.processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "NodeRestarter":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def replace_process(
        self, node: Node, binary: Any = BINARY, **settings: str
    ) -> subprocess.Popen[bytes]:
        if node["pid"] is not None:
            stop_node(node)
        variables = {f"PENNON_{key.upper()}": value for key, value in settings.items()}
        with Path(node["log_file"]).open("ab") as log:
            command = [binary, *node["command"][1:]]
            process = subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)
        self.processes.append(process)
        node["pid"] = process.pid
        return process

    def restart_node(self, node: Node, binary: Any = BINARY, **settings: str) -> None:
        self.replace_process(node, binary, **settings)
        wait_until(lambda: is_ready(node), f"node {node['id']} is ready")


@contextmanager
def repeat_in_background(*steps: Callable[[int], None]) -> Iterator[None]:
    """Calls each step with 0, 1 and so on, on its own thread. The exit raises the first error."""
    is_stopped = threading.Event()

    def repeat_step(step: Callable[[int], None]) -> None:
        for index in count():
            step(index)
            if is_stopped.wait(0.005):
                return

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def build_load_steps(cluster: Cluster, api_key: str, **options: Any) -> list[Callable[[int], None]]:
    """A writer and two readers, none of which may see an error or miss an acknowledged write."""
    urls = [node["url"] for node in cluster.get_nodes("cache")]
    database = pennon.connect(urls, api_key=api_key, **options)
    table = database.create_table("load", [{"id": 0, "value": -1}], primary_key="id")
    acknowledged_value = -1

    def write_row(index: int) -> None:
        nonlocal acknowledged_value
        table.upsert([{"id": 0, "value": index}])
        acknowledged_value = index

    def read_row(_: int, table: pennon.Table = table) -> None:
        min_value = acknowledged_value
        assert table.get(keys=[0])["value"][0].as_py() >= min_value

    def read_row_on_new_connection(index: int) -> None:
        read_row(index, pennon.connect(urls, api_key=api_key, **options).open_table("load"))

    return [write_row, read_row, read_row_on_new_connection]
