"""A table is deregistered, rebuilt at its location and registered again. A LanceDB connection with
a `Session` then applies the earlier table's deletions: it returns a deleted row and omits a live
one. Plain Lance does not. With --control pylance makes the deletes, so their files have random ids.
"""

import lancedb
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    reader = lancedb.connect_namespace(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}, session=lancedb.Session()
    )
    for deleted_id in [1, 2]:
        for key in bucket.list_keys("nightly.lance/"):
            bucket.client.delete_object(Bucket=bucket.name, Key=key)
        bucket.write_dataset(
            pa.table({"id": range(5)}), "nightly.lance", enable_stable_row_ids=True
        )
        call_route(cluster, "register", {"location": "nightly.lance"})
        if IS_CONTROL:
            open_dataset(cluster).delete(f"id = {deleted_id}")
        else:
            cluster.connect().open_table("t").delete(row_ids=[deleted_id])
        actual_ids, _ = attempt(lambda: reader.open_table("t").to_arrow()["id"].to_pylist())
        call_route(cluster, "deregister")
finish(
    actual_ids == [0, 1, 3, 4],
    "ids [0, 1, 3, 4] after the delete of id 2",
    f"ids {format_result(actual_ids)}",
)
