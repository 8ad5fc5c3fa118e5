"""`table.commit` acknowledges a fragment of `LanceFragment.create`, which has format 2.2 by
default, in a table of format 2.0. pylance can then open neither the head nor the deregistered
table. With --control pylance commits the same transaction through the gateway.
"""

import lance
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
    bucket.write_dataset(pa.table({"id": range(10)}), "old/t.lance", data_storage_version="2.0")
    call_route(cluster, "register", {"location": "old/t.lance"})
    table, dataset = cluster.connect().open_table("t"), open_dataset(cluster)
    fragment = lance.LanceFragment.create(
        dataset.uri, pa.table({"id": [10]}), storage_options=dataset.latest_storage_options()
    )
    transaction = lance.Transaction(dataset.version, lance.LanceOperation.Append([fragment]))
    version, _ = attempt(
        lambda: (
            lance.LanceDataset.commit(dataset, transaction).version
            if IS_CONTROL
            else table.commit(transaction)
        )
    )
    expected_count = 10 if isinstance(version, Exception) else 11
    scanned_count, _ = attempt(lambda: open_dataset(cluster).to_table().num_rows)
    call_route(cluster, "deregister")
    deregistered_count, _ = attempt(lambda: bucket.open_dataset("old/t.lance").to_table().num_rows)
finish(
    scanned_count == deregistered_count == expected_count,
    f"{expected_count} rows through the gateway and in the deregistered table",
    f"commit: {format_result(version)}; scan: {format_result(scanned_count)}; deregistered: {format_result(deregistered_count)}",
)
