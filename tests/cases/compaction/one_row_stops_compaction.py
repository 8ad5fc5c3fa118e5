"""One accepted row holds 70,000 empty lists, and 300 ordinary rows follow. Lance encodes that row
alone but not beside other values, and each retry plans the same sources, so the table is never
compacted again. The control has 700 empty lists.
"""

import time

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

SCHEMA = pa.schema(
    [
        ("id", pa.int64()),
        ("token_labels", pa.list_(pa.list_(pa.dictionary(pa.int32(), pa.string())))),
    ]
)

with Cluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table("documents", SCHEMA, "id")
    table.append([{"id": 0, "token_labels": [[]] * (700 if IS_CONTROL else 70_000)}])
    for key in range(1, 301):
        table.append([{"id": key, "token_labels": [["name"], [], ["date", None]]}])
    deadline = time.time() + 40
    while (fragment_count := table.describe().fragment_count) > 96 and time.time() < deadline:
        time.sleep(1)
    failures = [line for line in cluster.cli("status").stdout.splitlines() if "compaction" in line]
    finish(fragment_count <= 96, "at most 96 fragments", f"{fragment_count} fragments; {failures}")
