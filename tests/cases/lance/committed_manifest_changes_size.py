"""A handle that was opened by URI, or unpickled, commits by a conditional PUT. It then cannot read
that manifest's transaction, nor its index list once that has left its cache, so filters and edits
fail with "Invalid range". With --control the handle is opened again after its commit.
"""

import pickle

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
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", pa.table({"id": range(100)}))
    open_dataset(cluster).create_scalar_index("id", "BTREE")
    description = call_route(cluster, "describe")

    def delete_row(open_handle, key):
        dataset = open_handle()
        dataset.delete(f"id = {key}")
        return open_handle() if IS_CONTROL else dataset

    dataset = delete_row(lambda: pickle.loads(pickle.dumps(open_dataset(cluster))), 0)
    operation, _ = attempt(
        lambda: type(dataset.read_transaction(dataset.version).operation).__name__
    )
    dataset = delete_row(
        lambda: lance.dataset(
            description["location"],
            storage_options=description["storage_options"],
            index_cache_size_bytes=0,
        ),
        1,
    )
    row_count, _ = attempt(lambda: dataset.count_rows("id < 10"))
finish(
    (operation, row_count) == ("Delete", 8),
    "read_transaction: Delete; count_rows without an index cache: 8",
    f"read_transaction: {format_result(operation)}; count_rows without an index cache: {format_result(row_count)}",
)
