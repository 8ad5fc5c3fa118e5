"""Lance 15 builds a bitmap index of row addresses, which Lance 10 ignores when it opens the table.
Its `restore()` caches that index all the same. On a table with stable row ids, the session then takes
the addresses for row ids, and misses rows.

A refusal of the rollback is right. With --control the session only opens the version.
"""

import subprocess
import sys

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import install_pylance, open_dataset

PROGRAM = f"""
import contextlib, sys, lance, lance_namespace
namespace = lance_namespace.connect("rest", {{"uri": sys.argv[1], "header.x-api-key": sys.argv[2]}})
dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
if not {IS_CONTROL}:
    with contextlib.suppress(OSError):
        dataset.restore()
print(dataset.to_table(filter="value = 1").num_rows)
"""

with Cluster(*SMALL_CLUSTER) as cluster, install_pylance("10.0.0") as environment:
    table = cluster.connect().create_table("t", pa.table({"value": [1] * 10}))
    table.append(pa.table({"value": [1] * 10}))
    open_dataset(cluster).create_scalar_index("value", "BITMAP")
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key]
    row_count = int(subprocess.check_output(command, env=environment))
finish(row_count == 20, "20 rows", f"{row_count} rows")
