# load: heavy
"""After a restart, the first export of a table reads every exported manifest of the retention, one
at a time. The exporter then sleeps for that many requests at `export_requests_per_s`, and exports
no other table. A short `export_interval_s` builds the history here. With the defaults a busy table
has 2,016 manifests.
"""

import time

import boto3
import lance
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, exit_case

MANIFEST_COUNT, MAX_REQUEST_COUNT = 40, 20
SETTINGS = [
    "--catalog-nodes",
    1,
    "--cache-nodes",
    1,
    *FAST_STORE,
    "--catalog-set",
    "archive_interval_ms=200",
    "--cache-set",
    "export_interval_s=1",
    "--cache-set",
    "export_requests_per_s=200",
]


class Bucket:
    """Direct access to the cluster's bucket, with boto3 and plain pylance."""

    def __init__(self, cluster):
        store = cluster.ready["store"]
        self.name = store["bucket"]
        self.options = {
            "aws_endpoint": store["endpoint"],
            "aws_region": store["region"],
            "allow_http": "true",
            "aws_access_key_id": store["access_key_id"],
            "aws_secret_access_key": store["secret_access_key"],
        }
        self.client = boto3.client(
            "s3",
            endpoint_url=store["endpoint"],
            region_name=store["region"],
            aws_access_key_id=store["access_key_id"],
            aws_secret_access_key=store["secret_access_key"],
        )

    def list_keys(self, prefix):
        return {
            entry["Key"]
            for entry in self.client.list_objects_v2(Bucket=self.name, Prefix=prefix).get(
                "Contents", []
            )
        }

    def open_dataset(self, location, version=None):
        return lance.dataset(
            f"s3://{self.name}/{location}", version=version, storage_options=self.options
        )


def call_route(cluster, route, body=None, **query):
    response = cluster.post(f"/v1/table/t/{route}", {} if body is None else body, **query)
    assert response.ok, f"{route}: {response.status_code} {response.text}"
    return response.json()


def wait_until(predicate, timeout_s):
    deadline = time.time() + timeout_s
    while not (is_satisfied := predicate()) and time.time() < deadline:
        time.sleep(0.2)
    return is_satisfied


with Cluster(*SETTINGS) as cluster:
    bucket, node = Bucket(cluster), cluster.caches[0]
    location = call_route(cluster, "create", pa.table({"id": range(1000)}), primary_key="id")[
        "location"
    ].split("/", 3)[3]
    for key in range(1000):
        if len(bucket.list_keys(f"{location}/_versions/")) >= MANIFEST_COUNT:
            break
        call_route(cluster, "delete_rows", {"keys": [key]})
        time.sleep(0.5)
    cluster.kill(node)
    cluster.start(node, "--export-requests-per-s", "8")
    request_count = wait_until(
        lambda: cluster.metric(node, "pennon_export_store_requests_total"), 30
    )
print(
    f"expected at most {MAX_REQUEST_COUNT} store requests for the first export of a table with {MANIFEST_COUNT} manifests, got {request_count:.0f}"
)
exit_case(has_failed=not 0 < request_count <= MAX_REQUEST_COUNT)
