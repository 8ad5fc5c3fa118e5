# load: heavy
"""pylance commits a transaction of over 20 MiB, which it does not copy into the manifest. The commit is
refused. `add_columns` and `compact_files` reach that size once a few million rows have been updated; this
case reaches it with a property. With --control the property is small.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options, open_dataset

PROPERTIES = {"note": "a" * (100 if IS_CONTROL else 21 << 20)}


def commit_and_read():
    fragments = lance.fragment.write_fragments(pa.table({"id": [2]}), dataset)
    operation = lance.LanceOperation.Append(fragments)
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=PROPERTIES)
    version = lance.LanceDataset.commit(dataset, transaction).version
    # This handle is older, so it reads that transaction to find its conflicts.
    dataset.delete("id = 0")
    latest = open_dataset(cluster)
    has_properties = latest.read_transaction(version).transaction_properties == PROPERTIES
    return latest.to_table()["id"].to_pylist(), has_properties


with Cluster(*SMALL_CLUSTER) as cluster:
    dataset = lance.write_dataset(pa.table({"id": [0, 1]}), **build_table_options(cluster))
    actual, _ = attempt(commit_and_read)
finish(actual == ([1, 2], True), "the ids [1, 2], and the properties", format_result(actual))
