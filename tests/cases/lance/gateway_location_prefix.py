"""A listing whose prefix is the location from describe, with no trailing slash, must list the
table.
"""

import boto3
import botocore.exceptions
from support.harness import FAST_STORE, Cluster, exit_case

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    cluster.connect().create_table("memories", [{"id": 1}])
    description = cluster.post("/v1/table/memories/describe", {}).json()
    options = description["storage_options"]
    credentials = {name: options[name] for name in ("aws_access_key_id", "aws_secret_access_key")}
    s3 = boto3.client(
        "s3", endpoint_url=options["aws_endpoint"], region_name=options["aws_region"], **credentials
    )
    bucket, prefix = description["location"].removeprefix("s3://").split("/", 1)
    expected = s3.list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/")["KeyCount"]
    try:
        actual = s3.list_objects_v2(Bucket=bucket, Prefix=prefix)["KeyCount"]
    except botocore.exceptions.ClientError as error:
        actual = error.response["Error"]["Code"]

print(f"expected {expected} keys, as with a trailing slash, got {actual}")
exit_case(has_failed=actual != expected)
