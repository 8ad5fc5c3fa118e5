"""On a table with an expired version, a pylance 14 client at the head calls `versions()` and updates
a row. Its conflict commit is a Merge, and Lance fails every append that began before it, also in pylance 15.
With --control `versions()` is not called.
"""

import subprocess
import sys

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    finish,
    format_result,
    wait_until,
)
from support.lance_clients import build_table_options, install_pylance, open_dataset

with Cluster(*SMALL_CLUSTER, "--catalog-set", "default_retention_s=2") as cluster:
    lance.write_dataset(pa.table({"id": [1], "count": [0]}), **build_table_options(cluster))
    open_dataset(cluster).insert(pa.table({"id": [2], "count": [0]}))
    open_dataset(cluster).tags.create("read_version", 2)
    program = f"""import lance, lance_namespace
client = lance_namespace.connect("rest", {{"uri": {cluster.url!r}, "header.x-api-key": {cluster.key!r}}})
dataset = lance.dataset(namespace_client=client, table_id=["t"])
{"" if IS_CONTROL else "dataset.versions()"}
dataset.update({{"count": "1"}}, "id = 1")"""
    with install_pylance("14.0.3") as environment:
        assert wait_until(lambda: len(open_dataset(cluster).versions()) == 1, 60), "no expiry"
        appender = open_dataset(cluster)
        subprocess.run([sys.executable, "-"], input=program, text=True, env=environment, check=True)
        assert IS_CONTROL or open_dataset(cluster).version == 4, "no conflict commit"
        result = attempt(lambda: appender.insert(pa.table({"id": [3], "count": [0]})))[0]
finish(result is None, f"the append of pylance {lance.__version__} lands", format_result(result))
