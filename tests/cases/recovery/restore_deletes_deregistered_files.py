"""A table is deregistered, every catalog disk is lost before the next archive, and the new owner
appends with plain Lance. `pennon restore` takes the table back and compacts it, and after the
retention cleanup deletes the files of the owner's table. --control runs `pennon archive` first.
"""

import lance
import pyarrow as pa
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

SHORT_TIMES = {"transaction_lifetime_s": 4, "cleanup_interval_ms": 200, "default_retention_s": 4}

with Deployment(cache_count=1, latency_ms=(1, 2), catalog=SHORT_TIMES) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": [0]}))
    for key in range(1, 101):
        table.snapshot().to_lance().insert(pa.table({"id": [key]}))
    uri = f"s3://pennon/{table.describe().location}"

    def open_plain_table():
        return lance.dataset(uri, storage_options=cluster.get_storage_options())

    def count_rows():
        return attempt(lambda: open_plain_table().to_table().num_rows)[0]

    print(cluster.require_command("tables"))
    assert cluster.post("table/t/deregister").ok
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.stop(*cluster.voters, *cluster.caches)
    open_plain_table().insert(pa.table({"id": [101]}))
    assert count_rows() == 102

    cluster.recreate_cluster()
    print(cluster.require_command("restore"))
    poll_until(lambda: count_rows() != 102, 70)
    row_count = count_rows()
    finish(
        row_count == 102,
        "plain Lance reads the 102 rows of the deregistered table",
        str(row_count)[:200],
    )
