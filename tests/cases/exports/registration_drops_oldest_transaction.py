"""A table is registered after Lance's cleanup has left only its head and a tagged version. The
head's transaction, with its properties, is then missing, and an append from a handle on the tag
fails with an internal error. With --control there is no cleanup, so that version is not the oldest.
"""

import datetime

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

PROPERTIES = {"source_offset": "17"}

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, rows = Bucket(cluster), pa.table({"value": [1]})
    bucket.write_dataset(rows, "old/t.lance").tags.create("first", 1)
    bucket.write_dataset(rows, "old/t.lance", mode="append")
    dataset = bucket.write_dataset(
        rows, "old/t.lance", mode="append", transaction_properties=PROPERTIES
    )
    if not IS_CONTROL:
        dataset.cleanup_old_versions(datetime.timedelta(0), error_if_tagged_old_versions=False)
    assert (
        bucket.open_dataset("old/t.lance").read_transaction(3).transaction_properties == PROPERTIES
    )
    call_route(cluster, "register", {"location": "old/t.lance"})
    transaction = open_dataset(cluster).read_transaction(3)
    properties = transaction and transaction.transaction_properties
    append_error, _ = attempt(lambda: open_dataset(cluster, version="first").insert(rows))
finish(
    properties == PROPERTIES and append_error is None,
    f"properties of version 3: {PROPERTIES}; append error: None",
    f"properties of version 3: {properties}; append error: {format_result(append_error)}",
)
