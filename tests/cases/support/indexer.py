"""A cluster with an indexer."""

import os
import subprocess
import sys

from support.harness import BINARY, Cluster, wait_until

os.environ.setdefault("LANCE_LOG", "error")


def start_indexer(cluster, python_path=sys.executable):
    environment = {**os.environ, "PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
    process = subprocess.Popen([BINARY, "indexer", "--python", python_path], env=environment)
    cluster.children.append(process)
    return process


class IndexedCluster(Cluster):
    def __enter__(self):
        start_indexer(self)
        return self


def wait_until_indexed(table, timeout_s=90):
    """Returns whether every index covers all rows within `timeout_s`."""

    def is_indexed():
        return not any(it.is_pending or it.unindexed_row_count for it in table.list_indexes())

    return wait_until(is_indexed, timeout_s)
