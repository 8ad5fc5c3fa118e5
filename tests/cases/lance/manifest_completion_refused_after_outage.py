"""The store applies the multipart completion of a staged manifest, and is unreachable from before its reply
for 25 s. The pylance commit fails with "Commit result ... is unknown". Lance uploads a manifest over 5 MiB in parts.

Broken: L2 over a store with errors, and engines.md: "If it fails with 503, the completion can be repeated on
that node for 5 minutes". No data is lost.

Cause: `create_from_parts` (api/s3/write.rs) deletes the staged manifest after any failed completion, also a
transient one. That delete succeeds when the outage ends, so the repeat finds neither the object nor the upload.

With `--control` the outage begins before the store applies the completion.
"""

import os
import time

import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, attempt, finish
from support.store_proxies import ProxiedCluster

OUTAGE_S, outage_ends = 25, []


def drop_requests(handler):
    if (
        not outage_ends
        and handler.command == "POST"
        and "uploadId=" in handler.path
        and "_versions" in handler.path
    ):
        assert IS_CONTROL or handler.call_store()[0] == 200
        outage_ends.append(time.time() + OUTAGE_S)
    handler.close_connection = bool(outage_ends) and time.time() < outage_ends[0]
    if not handler.close_connection and "?delete" in handler.path and b".manifest-" in handler.body:
        print(
            f"the node deletes the manifest {time.time() - outage_ends[0]:.2f} s after the outage"
        )
    return handler.close_connection


with ProxiedCluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    dataset = cluster.connect().create_table("t", pa.table({"id": [0]}), "id").snapshot().to_lance()
    cluster.proxy.intercept_request = drop_requests
    properties = {"notes": "x" * 8 * MIB}
    result, elapsed_s = attempt(
        lambda: dataset.insert(pa.table({"id": [1]}), transaction_properties=properties)
    )
    assert outage_ends
finish(result is None, "the append lands", f"after {elapsed_s:.0f} s: {str(result)[:1200]}")
