"""`table.commit` acknowledges an append and discards its `transaction_properties`, in which jobs
record a commit message or a source offset. With --control pylance commits the same transaction.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

import pennon

PROPERTIES = {"source_offset": "17"}

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": range(10)}))
    dataset = open_dataset(cluster)
    fragments = lance.fragment.write_fragments(
        pa.table({"id": [10]}), dataset, storage_options=dataset.latest_storage_options()
    )
    transaction = lance.Transaction(
        dataset.version, lance.LanceOperation.Append(fragments), transaction_properties=PROPERTIES
    )
    version, _ = attempt(
        lambda: (
            lance.LanceDataset.commit(dataset, transaction).version
            if IS_CONTROL
            else table.commit(transaction)
        )
    )
    is_refused = isinstance(version, pennon.PennonError)
    actual = (
        version
        if is_refused
        else open_dataset(cluster).read_transaction(version).transaction_properties
    )
finish(
    is_refused or actual == PROPERTIES,
    f"a refusal, or a version with the properties {PROPERTIES}",
    format_result(actual),
)
