"""A catalog is restored, and within the retention the bucket is copied to another store, as when
the operator moves back from a recovery site. One `orphan_age_s` later, cleanup deletes files of
versions that were replaced before the restore, although they are retained for 7 days and tagged.
With --control the catalog is not restored, and the bucket is still copied.
"""

import os
import time

import pyarrow as pa
from support.deployment import Deployment, create_s3_client
from support.harness import IS_CONTROL, attempt, finish


def build_rows():
    """Too large for a shared object."""
    return pa.table({"id": range(50), "value": [os.urandom(100_000) for _ in range(50)]})


def start_nodes():
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()


settings = {
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 2000,
    "orphan_age_s": 4,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    cluster.stop(*cluster.nodes)
    cluster.wipe(*cluster.nodes)
    prefix = cluster.build_clock_prefix(-7200)
    cluster.start(cluster.simulator, *cluster.caches, prefix=prefix)
    cluster.start(*cluster.voters, prefix=prefix, create_cluster=True)
    cluster.require_ready()
    cluster.post("table/t/create", build_rows(), primary_key="id").raise_for_status()
    for _ in range(2):
        cluster.post(
            "table/t/merge_insert", build_rows(), on="id", when_matched_update_all="true"
        ).raise_for_status()
    cluster.post("table/t/tags/create", {"tag": "audit", "version": 2}).raise_for_status()
    cluster.require_command("archive")
    cluster.stop(*cluster.nodes)

    cluster.start(cluster.simulator)
    if IS_CONTROL:
        start_nodes()
    else:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    address = cluster.reserve_address()
    cluster.start(
        cluster.add_node(
            200,
            "store-sim",
            {
                "address": address,
                "secret_access_key": cluster.secret,
                "behavior": {"latency_ms": [0, 0]},
            },
        )
    )
    time.sleep(2)
    cluster.stop(*cluster.voters, *cluster.caches)
    source, destination = (
        create_s3_client(cluster.store),
        create_s3_client(cluster.store | {"endpoint": f"http://{address}"}),
    )
    for entry in source.list_objects_v2(Bucket="pennon")["Contents"]:
        destination.put_object(
            Bucket="pennon",
            Key=entry["Key"],
            Body=source.get_object(Bucket="pennon", Key=entry["Key"])["Body"].read(),
        )
    cluster.store["endpoint"] = f"http://{address}"
    start_nodes()
    time.sleep(22)
    snapshot = cluster.connect(read_timeout_s=5).open_table("t").snapshot(2)
    row_count, _ = attempt(lambda: snapshot.get(list(range(50))).num_rows)
    finish(row_count == 50, "the tagged version 2 has 50 rows", repr(row_count)[:300])
