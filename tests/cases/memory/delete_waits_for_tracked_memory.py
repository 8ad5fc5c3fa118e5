# load: heavy
"""After keyed appends to four tables, an idle node of 384 MiB gets one delete whose keys take over a quarter
of the pool `large`. It reserves all that its message leaves of that pool, but the excess of `tracked`
is taken from the pool too, and its own message keeps it from borrowing (`MemoryBudget::try_acquire`).
It times out after 60 s.

Promise: docs/memory.md, "One write that needs most of what `tracked` leaves of `large` borrows".
With --control only the table of the delete gets appends.
"""

import pyarrow as pa
from support.bulk_loads import generate_keys
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

keys = generate_keys(46_000, 1000)
with Cluster(*SMALL_CLUSTER, "--memory-bytes", "384MiB", "--disk-bytes", "256MiB") as cluster:
    tables = [
        cluster.connect().create_table(name, [{"id": "a"}], primary_key="id") for name in "abcd"
    ]
    for table in tables[: 1 if IS_CONTROL else None]:
        for batch in pa.table({"id": keys}).to_batches(4600):
            table.append(batch)
    version, duration_s = attempt(lambda: tables[0].delete(keys=keys).version)
finish(
    isinstance(version, int), "the delete lands", f"{format_result(version)}, {duration_s:.0f} s"
)
