"""A child process creates a table from an Arrow schema that is nested 6,000 levels deep, which
pyarrow exports without a fault. The client process gets SIGSEGV.
"""

import subprocess
import sys

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

CHILD_CODE = """
import os, sys, pennon, pyarrow as pa
data_type = pa.int64()
for _ in range(int(sys.argv[3])):
    data_type = pa.list_(data_type)
try:
    pennon.connect(*sys.argv[1:3]).create_table("deep", pa.schema([("value", data_type)]))
except pennon.InvalidInputError:
    os._exit(0)
os._exit(1)
"""

with Cluster(*FAST_STORE) as cluster:
    depth = "100" if IS_CONTROL else "6000"
    exit_code = subprocess.run(
        [sys.executable, "-c", CHILD_CODE, cluster.url, cluster.key, depth], cwd=cluster.dir
    ).returncode
    finish(exit_code == 0, "InvalidInputError", f"exit code {exit_code}")
