"""Lance 14 builds a BTREE of row addresses, and Lance 13 compacts a fragment that it covers. On a table
with stable row ids, Lance 13 takes the index for one of row ids, and has it cover the new fragment.
Every later release then misses that fragment's rows.

A refusal of the compaction is right. With --control Lance 14 compacts.
"""

import subprocess
import sys

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import install_pylance, open_dataset

PROGRAM = """
import sys, lance, lance_namespace
namespace = lance_namespace.connect("rest", {"uri": sys.argv[1], "header.x-api-key": sys.argv[2]})
dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
print("opened", flush=True)
exec(sys.argv[3])
"""


def run_with_pylance(version, statement):
    with install_pylance(version) as environment:
        command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key, statement]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "opened" in result.stdout, result.stderr


with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": range(60), "value": [1] * 60})
    table = cluster.connect().create_table("t", rows, primary_key="id")
    run_with_pylance("14.0.3", "dataset.create_scalar_index('value', 'BTREE')")
    assert len(table.list_indexes()) == 1
    table.delete(keys=list(range(20)))
    run_with_pylance("14.0.3" if IS_CONTROL else "13.0.0", "dataset.optimize.compact_files()")
    row_count = open_dataset(cluster).to_table(filter="value = 1").num_rows
finish(row_count == 40, "40 rows", f"{row_count} rows")
