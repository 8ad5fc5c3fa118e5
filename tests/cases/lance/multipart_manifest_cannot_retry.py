"""pylance uploads a manifest of 6 MiB in parts, and the gateway cannot read it from the store, so the
completion fails with a retryable error. Lance repeats the completion, gets 412 or 404, and reports that
the result of its commit is unknown. `Overloaded` has the same effect. With --control the store has no fault.
"""

import time

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset
from support.store_proxies import ProxiedCluster

# Longer than the store's `retry_timeout_ms`.
FAULT_DURATION_S = 13
read_times, upload_paths = [], set()


def refuse_manifest_read(request):
    if request.command == "POST" and ".manifest-" in request.path and "uploadId=" in request.path:
        upload_paths.add(request.path)
    if request.command == "GET" and ".manifest-" in request.path and upload_paths:
        read_times.append(time.monotonic())
        if not IS_CONTROL and read_times[-1] - read_times[0] < FAULT_DURATION_S:
            request.send_s3_error(500, "InternalError")
            return True


with ProxiedCluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    cluster.proxy.intercept_request = refuse_manifest_read
    dataset = open_dataset(cluster)
    fragments = lance.fragment.write_fragments(pa.table({"id": [1]}), dataset)
    operation, properties = lance.LanceOperation.Append(fragments), {"note": "a" * (6 * MIB)}
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=properties)
    version, _ = attempt(lambda: lance.LanceDataset.commit(dataset, transaction).version)
    assert read_times, format_result(version)
    staged_keys = [key for key in Bucket(cluster).list_keys("") if ".manifest-" in key]
    actual = (
        version,
        open_dataset(cluster).to_table()["id"].to_pylist(),
        len(upload_paths),
        staged_keys,
    )
finish(
    actual == (2, [0, 1], 1, []),
    "version 2, the ids [0, 1], one upload and no staged manifest",
    actual,
)
