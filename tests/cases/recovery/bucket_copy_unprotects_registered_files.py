"""A table is registered, and `pennon retention` is never run. The operator stops the cluster,
copies every object to another store, and starts it there. Cleanup then deletes the data files from
before the registration, so the table's original versions are destroyed. With --control the cluster
restarts on the first store.
"""

import time

import boto3
import lance
import lance_namespace
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

URI = "s3://pennon/original/t.lance"


def connect_store(endpoint):
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id="pennon",
        aws_secret_access_key=cluster.secret,
    )


settings = {
    "default_retention_s": 2,
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
}
with Deployment(
    voter_count=1,
    cache_count=1,
    catalog=settings,
    cache={"export_interval_s": 1},
    latency_ms=(0, 0),
) as cluster:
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
    for key in range(2):
        lance.write_dataset(
            pa.table({"id": [key]}),
            URI,
            mode="append" if key else "create",
            storage_options=cluster.get_storage_options(),
        )
    cluster.post("table/t/register", {"location": URI}).raise_for_status()
    time.sleep(2)
    cluster.stop(*cluster.voters, *cluster.caches)
    if not IS_CONTROL:
        source, destination = (
            connect_store(cluster.store["endpoint"]),
            connect_store(f"http://{address}"),
        )
        for entry in source.list_objects_v2(Bucket="pennon")["Contents"]:
            destination.put_object(
                Bucket="pennon",
                Key=entry["Key"],
                Body=source.get_object(Bucket="pennon", Key=entry["Key"])["Body"].read(),
            )
        cluster.store["endpoint"] = f"http://{address}"
    cluster.start(*cluster.voters, *cluster.caches)
    cluster.require_ready()
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    )
    lance.dataset(namespace_client=namespace, table_id=["t"]).optimize.compact_files()
    time.sleep(20)
    rows, _ = attempt(
        lambda: (
            lance.dataset(URI, version=2, storage_options=cluster.get_storage_options())
            .to_table()["id"]
            .to_pylist()
        )
    )
    finish(rows == [0, 1], "plain Lance reads [0, 1] at the registered version 2", str(rows)[:300])
