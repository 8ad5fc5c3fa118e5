"""create accepts schemas that only the small-file encoder can write: compaction then fails every 2
s for ever.
"""

import contextlib
import time

import pyarrow as pa
from support.harness import FAST_STORE, Cluster, finish

import pennon

cases = {
    "gzip": (
        pa.field("x", pa.string(), metadata={"lance-encoding:compression": "gzip"}),
        lambda i: f"text {i}",
    ),
    "empty_struct": (pa.field("x", pa.struct([])), lambda i: {} if i % 2 else None),
}
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as c:
    db, tables = c.connect(), {}
    for name, (field, build_value) in cases.items():
        with contextlib.suppress(pennon.InvalidInputError):
            table = db.create_table(name, pa.schema([("id", pa.int64()), field]), primary_key="id")
            for i in range(100):
                table.append([{"id": i, "x": build_value(i)}])
            tables[name] = table
    time.sleep(6)
    fragments = {name: table.describe().fragment_count for name, table in tables.items()}
    failures = c.log(c.caches[0]).count("a compaction failed")
finish(
    failures == 0 and all(count < 64 for count in fragments.values()),
    "the schema or the rows are refused, or the table is compacted",
    f"fragments after 100 commits: {fragments}; {failures} failed compactions",
)
