"""A GET of a generated deletion file that no retained version has loads the state of every later
Lance commit. A handle on an expired version sends such a GET. The time to `NoSuchKey`, most of it
on the catalog's leader, grows with the retained history. The short timers only move that history
out of memory.
"""

import time

import boto3
import botocore.config
import lance
import lance_namespace
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case

COMMIT_COUNT, MAX_DURATION_S = 2000, 1.0
SETTINGS = [
    "--catalog-nodes",
    1,
    "--cache-nodes",
    1,
    *FAST_STORE,
    "--catalog-set",
    "transaction_lifetime_s=3",
    "--catalog-set",
    "archive_interval_ms=500",
    "--cache-set",
    "history_s=3",
]

with Cluster(*SETTINGS) as cluster:
    table = cluster.post("/v1/table/t/create", pa.table({"id": range(100)})).json()
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
    for index in range(COMMIT_COUNT):
        dataset.update_config({"index": str(index)})
    time.sleep(6)
    options, (bucket_name, location) = table["storage_options"], table["location"].split("/", 3)[2:]
    gateway = boto3.client(
        "s3",
        endpoint_url=options["aws_endpoint"],
        region_name=options["aws_region"],
        aws_access_key_id=options["aws_access_key_id"],
        aws_secret_access_key=options["aws_secret_access_key"],
        aws_session_token=options.get("aws_session_token"),
        config=botocore.config.Config(retries={"total_max_attempts": 1}),
    )
    key = f"{location}/_deletions/0-1-{int.from_bytes(b'pennon')}.bin"
    error, duration_s = attempt(lambda: gateway.get_object(Bucket=bucket_name, Key=key))
print(
    f"expected NoSuchKey within {MAX_DURATION_S} s after {COMMIT_COUNT} Lance commits, got {type(error).__name__} after {duration_s:.1f} s"
)
exit_case(has_failed=duration_s > MAX_DURATION_S or type(error).__name__ != "NoSuchKey")
