"""A RecordBatchReader declares int64 and yields an int32 batch. The client reads past the buffer: a
small batch commits bytes of the client's heap as values, and a large one ends the process with
SIGSEGV. With --control the batch is int64.
"""

import subprocess
import sys

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

CLIENT_SOURCE = """
import contextlib, resource, sys, numpy as np, pennon, pyarrow as pa
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
url, api_key, value_type, row_count = sys.argv[1:]
table = pennon.connect(url, api_key=api_key).open_table("events")
batch = pa.record_batch({"value": np.ones(int(row_count), dtype=value_type)})
with contextlib.suppress(pennon.PennonError):
    table.append(pa.RecordBatchReader.from_batches(table.snapshot().schema, [batch]))
"""

with Cluster(*FAST_STORE, "--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    table = cluster.connect().create_table("events", [{"value": 1}])
    command = [
        sys.executable,
        "-c",
        CLIENT_SOURCE,
        cluster.url,
        cluster.key,
        "int64" if IS_CONTROL else "int32",
    ]
    statuses = [
        subprocess.run([*command, str(row_count)]).returncode for row_count in [64, 20_000_000]
    ]
    values = set(table.take(list(range(65)))["value"].to_pylist())
    finish(
        statuses == [0, 0] and values == {1},
        "exit statuses [0, 0], and only the value 1",
        f"exit statuses {statuses}, and {len(values)} distinct values",
    )
