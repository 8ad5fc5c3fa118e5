"""Byte searches of a deployment, and delays of one node's requests, for the cases of purges."""

import contextlib
import mmap
import os
import pathlib
import secrets
import threading

import requests
from support.deployment import Deployment, create_s3_client, poll_until
from support.tcp_proxies import TcpProxy

import pennon


def create_secret():
    return "s" + secrets.token_hex(8)


def find_objects(store, value):
    """The keys of the objects that contain `value`. `store` has a node's settings for the store."""
    client, bucket, keys = create_s3_client(store), store["bucket"], []
    for page in client.get_paginator("list_objects_v2").paginate(Bucket=bucket):
        for key in (entry["Key"] for entry in page.get("Contents", [])):
            with contextlib.suppress(client.exceptions.NoSuchKey):
                if value.encode() in client.get_object(Bucket=bucket, Key=key)["Body"].read():
                    keys.append(key)
    return keys


def search_file(path, pattern):
    """Skips the holes, which are most of a cache file."""
    with (
        contextlib.suppress(OSError, ValueError),
        open(path, "rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents,
    ):
        end = 0
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            if contents.find(pattern, start, end) >= 0:
                return True
    return False


def iter_file_contents(directory):
    """Yields the path and the bytes of each range between the holes of each file."""
    for path in pathlib.Path(directory).rglob("*"):
        # A node may delete the file, and SEEK_DATA fails after the last range.
        with contextlib.suppress(OSError), open(path, "rb") as file:
            end = 0
            while True:
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                yield str(path), os.pread(file.fileno(), end - start, start)


def find_files(directory, pattern):
    return [str(path) for path in pathlib.Path(directory).rglob("*") if search_file(path, pattern)]


def is_incomplete(result, node_id):
    """Whether `result` is the retryable failure of a purge that names `node_id`."""
    return isinstance(result, pennon.UnavailableError) and f"reach node {node_id}, which" in str(
        result
    )


class SearchableDeployment(Deployment):
    def __init__(self, latency_ms=(1, 3), **options):
        super().__init__(latency_ms=latency_ms, **options)

    def find_copies(self, value):
        """The objects, and the files of the catalog and cache nodes, that contain `value`."""
        directories = [node.config["data_dir"] for node in self.voters + self.caches]
        paths = [path for it in directories for path in find_files(it, value.encode())]
        return find_objects(self.store, value) + paths


class CatalogLink:
    """Proxies before every voter. While `is_open` is clear, they hold what `node` sends to the catalog."""

    def __init__(self, deployment, node):
        self.deployment, self.node = deployment, node
        self.connection_state, self.is_open = threading.local(), threading.Event()
        self.is_open.set()
        peers = []
        for voter in deployment.voters:
            proxy = TcpProxy(voter.config["rpc_address"])
            proxy.before_request = self.wait_if_selected
            peers.append({"id": voter.id, "address": proxy.address})
        for voter in deployment.voters:
            voter.config["peers"] = peers
        for cache in deployment.caches:
            cache.config["catalog_addresses"] = [peer["address"] for peer in peers]

    def cut_link(self):
        """Returns once the catalog counts the node as unreachable."""
        self.is_open.clear()
        url = f"{self.deployment.caches[-1].url}/v1/cluster"

        def is_unreachable():
            status = requests.get(
                url, headers={"x-api-key": self.deployment.key}, timeout=10
            ).json()
            return any(
                it["id"] == self.node.id and not it["is_reachable"] for it in status["cache_nodes"]
            )

        assert poll_until(is_unreachable)

    def wait_if_selected(self, data):
        """The tenth byte of a connection is the id of the node that has opened it."""
        if not hasattr(self.connection_state, "node_id"):
            self.connection_state.node_id = data[9]
        if self.connection_state.node_id == self.node.id:
            self.is_open.wait()
