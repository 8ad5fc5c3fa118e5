# load: heavy
"""A table has a retention of 0 s. A job prepares a Lance append. Meanwhile the table gets a bulk
load of 120 MB of keys. `table.commit` then fails with `Expired`, although its read version is in the
conflict window.
"""

import os
import time

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    assert cluster.cli("retention", "t", "3600" if IS_CONTROL else "0").returncode == 0
    table.append([{"id": "c"}])
    table.get(keys=["c"])
    dataset = table.snapshot().to_lance()
    transaction = lance.fragment.write_fragments(
        pa.table({"id": ["b"]}, schema=dataset.schema), dataset, return_transaction=True
    )
    started_at = time.time()
    for _ in range(6):
        table.delete(keys=[os.urandom(500).hex() for _ in range(20_000)])
    assert cluster.cli("archive").returncode == 0
    time.sleep(5)
    result = attempt(lambda: table.commit(transaction))[0]
    finish(
        isinstance(result, int),
        f"a version, {time.time() - started_at:.0f} s after the read version was replaced",
        format_result(result),
    )
