"""Cleanup deletes the files of a registered table's expired versions. After a deregistration and a
second registration, those versions are listed again, and a restore of one is acknowledged, which
makes the head unreadable. With --control the retention is not set, so the files exist.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    wait_until,
)
from support.lance_clients import Bucket, open_dataset

with Cluster(
    *SMALL_CLUSTER,
    "--catalog-set",
    "transaction_lifetime_s=2",
    "--catalog-set",
    "archive_interval_ms=500",
    "--catalog-set",
    "cleanup_interval_ms=500",
) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": range(10)}), "old/t.lance", enable_stable_row_ids=True)
    bucket.write_dataset(pa.table({"id": range(20)}), "old/t.lance", mode="overwrite")
    call_route(cluster, "register", {"location": "old/t.lance"})
    if not IS_CONTROL:
        cluster.cli("retention", "t", "1").check_returncode()
        assert wait_until(lambda: len(bucket.list_keys("old/t.lance/data/")) == 1, 90), (
            "cleanup did not delete the file of version 1"
        )
    call_route(cluster, "deregister")
    call_route(cluster, "register", {"location": "old/t.lance"})
    result, _ = attempt(lambda: open_dataset(cluster, version=1).restore())
    row_count, _ = attempt(lambda: open_dataset(cluster).to_table().num_rows)
expected_count = 20 if isinstance(result, Exception) else 10
finish(
    row_count == expected_count,
    "the restore is refused, or the head has the 10 rows of version 1",
    f"restore returned {format_result(result)}; scan of the head: {format_result(row_count)}",
)
