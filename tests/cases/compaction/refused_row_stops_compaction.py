"""Regression of 950b308. One compressed row that exceeds the node stops the compaction of its whole table.

Trigger: a Lance client appends 10 rows, of which one has 130 MiB of zeros, to a node of 128 MiB. Small
native appends follow.

Broken promises: W17, and docs/memory.md, by which only "its fragment is not compacted".

Cause: the row's file is under 64 KiB, so `is_required` (jobs/compaction/planner.rs) adds it to every merge.
`merge_fragments` (rewrite.rs) isolates a source only after `InvalidInput`, and the refusal is `LimitExceeded`.
With `--control` the row has 130 KiB.
"""

import os

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until

values = [b"a"] * 10
values[5] = bytes(130 << (10 if IS_CONTROL else 20))

with Cluster(*SMALL_CLUSTER, "--memory-bytes", "128MiB") as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    table = cluster.connect().create_table("t", pa.table({"id": [0], "value": [b"a"]}), "id")
    dataset = table.snapshot().to_lance()
    dataset.insert(pa.table([range(1, 11), values], schema=dataset.schema))
    for key in range(100, 1100):
        table.append(pa.table({"id": [key], "value": [b"a"]}))
    is_compacted = wait_until(lambda: table.describe().fragment_count < 200, 130)
    actual = f"{table.describe().fragment_count} fragments\n{cluster.cli('status').stdout}"
finish(is_compacted, "the other fragments are merged", actual)
