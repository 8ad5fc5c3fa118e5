"""The store applies a multipart completion, and is unreachable from before its reply for 25 s. The pylance write fails with 412.

Broken promise: L2 over a store with errors. No data is lost.

Cause: c446992 compares the ETag only right after the failed completion. If that read fails too, the client
repeats the completion after the 503, and the `head` of `create_from_parts` (api/s3/write.rs) refuses the
upload's own object without comparing the ETag.

With `--control` the outage begins before the store applies the completion.
"""

import os
import time

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, finish
from support.store_proxies import ProxiedCluster

OUTAGE_S, outage_ends = 25, []


def drop_requests(handler):
    if not outage_ends and handler.command == "POST" and "uploadId=" in handler.path:
        assert IS_CONTROL or handler.call_store()[0] == 200
        outage_ends.append(time.time() + OUTAGE_S)
    handler.close_connection = bool(outage_ends) and time.time() < outage_ends[0]
    return handler.close_connection


def build_rows(keys):
    return pa.table({"id": keys, "payload": [os.urandom(10_000) for _ in keys]})


with ProxiedCluster(*SMALL_CLUSTER) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    table = cluster.connect().create_table("t", build_rows([0]), "id")
    cluster.proxy.intercept_request = drop_requests
    result, elapsed_s = attempt(
        lambda: table.snapshot().to_lance().insert(build_rows(range(1, 4000)))
    )
    assert outage_ends
finish(result is None, "the append lands", f"after {elapsed_s:.0f} s: {str(result)[:900]}")
