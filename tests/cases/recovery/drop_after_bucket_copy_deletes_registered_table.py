"""A table is deregistered and registered again, and `pennon retention` is never run. The operator
moves the stopped cluster to a copy of the bucket, and later drops the table. The final deletion deletes
every file that the table was registered with. With --control the cluster restarts on the first
bucket.
"""

import sys
import time

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client
from support.harness import IS_CONTROL, attempt, finish, format_result

SETTINGS = {
    "default_retention_s": 2,
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
}

with Deployment(voter_count=1, cache_count=1, catalog=SETTINGS, latency_ms=(0, 0)) as cluster:
    rows = pa.table({"id": [0, 1]})
    if "--plain" in sys.argv:
        uri = "s3://pennon/original/t.lance"
        lance.write_dataset(rows, uri, storage_options=cluster.get_storage_options())
    else:
        uri = f"s3://pennon/{cluster.connect().create_table('first', rows).describe().location}"
        cluster.post("table/first/deregister").raise_for_status()
    time.sleep(2)
    cluster.post("table/t/register", {"location": uri}).raise_for_status()
    time.sleep(2)
    cluster.stop(*cluster.voters, *cluster.caches)
    if not IS_CONTROL:
        cluster.store.update(cluster.copy_bucket())
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()
    time.sleep(3)
    cluster.post("table/t/drop").raise_for_status()
    time.sleep(20)

    def append_and_read_ids():
        dataset = lance.dataset(uri, storage_options=cluster.get_storage_options())
        dataset.insert(pa.table({"id": [2]}))
        return dataset.to_table()["id"].to_pylist()

    listing = create_s3_client(cluster.store).list_objects_v2(
        Bucket="pennon", Prefix=uri.removeprefix("s3://pennon/")
    )
    ids, _ = attempt(append_and_read_ids)
    finish(
        ids == [0, 1, 2],
        "the table is left as it was registered: plain Lance appends and reads [0, 1, 2]",
        f"{len(listing.get('Contents', []))} objects remain; {format_result(ids)}",
    )
