"""After `pennon restore`, a table with a short retention keeps taking commits, so its next export
is `export_interval_s` away, or further with many tables. Cleanup deletes the files of its current
export meanwhile, and plain Lance can no longer read the directory. With default settings it takes a
retention below the export's lag less 240 s. --control restarts instead of restoring.
"""

import os
import time

import lance
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

settings = {
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 2000,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    # These rows are too large for a shared object, so the export names their file and not a copy.
    rows = [{"id": key, "value": os.urandom(100_000)} for key in range(50)]
    cluster.connect().create_table("t", rows, primary_key="id", retention_s=2)
    uri = "s3://pennon/" + cluster.post("table/t/describe").json()["location"].split("/", 3)[3]

    def count_exported_rows():
        return lance.dataset(uri, storage_options=cluster.get_storage_options()).to_table().num_rows

    assert count_exported_rows() == 50
    cluster.require_command("archive")
    if IS_CONTROL:
        cluster.stop(*cluster.voters, *cluster.caches)
        cluster.start(*cluster.voters, *cluster.caches)
        cluster.require_ready()
    else:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    table, deadline = cluster.connect().open_table("t"), time.time() + 20
    while time.time() < deadline:
        table.upsert([{"id": key, "value": b"new"} for key in range(50)])
        time.sleep(1)
    row_count, _ = attempt(count_exported_rows)
    finish(row_count == 50, "plain Lance reads the export's 50 rows", str(row_count)[:250])
