"""Commits across the version gap of a recovery, in a pylance process with bounded memory."""

import subprocess
import sys
import time

import lance
import psutil
import pyarrow as pa

from .harness import MIB, wait_until
from .lance_clients import build_table_options
from .restored_indexes import restore_catalog

MAX_RSS_BYTES = 1024 * MIB
PROGRAM = """
import sys, lance, lance_namespace, pyarrow as pa
namespace = lance_namespace.connect("rest", {"uri": sys.argv[1], "header.x-api-key": sys.argv[2]})
def open_dataset(version=None):
    return lance.dataset(namespace_client=namespace, table_id=["t"], version=version)
try:
    eval(sys.argv[3])
    print("committed")
except Exception as error:
    print(str(error)[:2000])
"""
PREPARED_COMMIT = "lance.LanceDataset.commit(open_dataset(), lance.LanceOperation.Append([]), 1)"


def open_dataset(cluster, version=None):
    return lance.dataset(
        version=version, **build_table_options(cluster, "t", cluster.caches[0].url)
    )


def create_recovered_table(cluster):
    """Creates table `t`, tags its version 1 as `old`, and returns the version after the gap."""
    cluster.post("table/t/create", pa.table({"id": [0, 1], "value": [0, 1]})).raise_for_status()
    cluster.post("table/t/tags/create", {"tag": "old", "version": 1}).raise_for_status()
    cluster.require_command("archive")
    restore_catalog(cluster)
    return open_dataset(cluster).version


def expire_versions(cluster):
    """Adds a version, and waits until only it and the tagged one remain."""
    cluster.connect().open_table("t").append([{"id": 9, "value": 9}])
    cluster.require_command("retention", "t", "0")
    cluster.require_command("archive")
    assert wait_until(lambda: len(open_dataset(cluster).versions()) == 2, 180), "versions remain"


def run_commit(cluster, expression):
    """Returns `committed`, the client's error, or the memory at which the client was killed."""
    command = [sys.executable, "-c", PROGRAM, cluster.caches[0].url, cluster.key, expression]
    client = psutil.Popen(command, stdout=subprocess.PIPE, text=True)
    deadline, rss_bytes = time.time() + 120, 0
    while client.poll() is None:
        if rss_bytes >= MAX_RSS_BYTES or time.time() >= deadline:
            client.kill()
            client.wait()
            return f"killed at {rss_bytes // MIB} MiB"
        rss_bytes = client.memory_info().rss
        time.sleep(0.02)
    return client.stdout.read().strip()
