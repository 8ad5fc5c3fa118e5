"""The clocks of an idle cluster are 10 minutes ahead. A version expires and cleanup deletes its file, but no
archive object records that time. A restore under correct clocks continues from the last object, so
the version is retained again, and can be tagged. With --control the clocks are correct.
"""

import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, finish

RETENTION_S = 25
SETTINGS = {
    "transaction_lifetime_s": 2,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 3000,
}


def list_file_keys():
    reply = create_s3_client(cluster.store).list_objects_v2(Bucket="pennon", Prefix="tables/")
    return {entry["Key"] for entry in reply["Contents"] if "/data/" in entry["Key"]}


with Deployment(1, 1, SETTINGS, {"export_interval_s": 1}, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    cluster.stop(*nodes)
    cluster.start(*nodes, prefix=cluster.build_clock_prefix(0 if IS_CONTROL else 600))
    cluster.require_ready()
    rows = pa.table({"id": range(200_000)})
    table = cluster.connect().create_table("t", rows, primary_key="id", retention_s=RETENTION_S)
    keys = list_file_keys()
    table.upsert(rows)
    assert keys
    assert poll_until(lambda: not keys & list_file_keys(), 90), "no cleanup"
    cluster.recreate_cluster()
    cluster.require_command("restore")
    response = cluster.post("table/t/tags/create", {"tag": "first", "version": 1})
    finish(response.status_code == 404, "404 for the expired version", response.status_code)
