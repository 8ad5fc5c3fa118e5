# load: heavy
"""pylance commits an append whose transaction has over 5 MiB, and a native append of another row takes its
version first. The retry of Lance fails with 412 "exists, and objects cannot be overwritten", as an OSError.
Beside one serial native writer this also happens without a proxy. `add_columns` and `compact_files` reach that
size after updates (journal/bugs/large-lance-transaction.md); this case reaches it with a property.

Each attempt of Lance writes `_transactions/{read_version}-{uuid}.txn` again.
With --control the transaction is small.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options, open_dataset
from support.tcp_proxies import TcpProxy

PROPERTY_BYTES = [100, 100] if IS_CONTROL else [6 * MIB, 21 * MIB]
pending_ids = []


def append_before_creation(data):
    if b"/version/create" in data and pending_ids:
        table.append([{"id": pending_ids.pop()}])


def commit_append(row_key, size_bytes):
    dataset = lance.dataset(**build_table_options(cluster, url=f"http://{proxy.address}"))
    fragments = lance.fragment.write_fragments(pa.table({"id": [row_key]}), dataset)
    operation, properties = lance.LanceOperation.Append(fragments), {"note": "a" * size_bytes}
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=properties)
    pending_ids.append(-row_key)
    print(
        format_result(attempt(lambda: lance.LanceDataset.commit(dataset, transaction).version)[0])
    )


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}])
    proxy = TcpProxy(cluster.url)
    proxy.before_request = append_before_creation
    for row_key, size_bytes in enumerate(PROPERTY_BYTES, 1):
        commit_append(row_key, size_bytes)
    actual = sorted(open_dataset(cluster).to_table()["id"].to_pylist())
finish(actual == [-2, -1, 0, 1, 2], [-2, -1, 0, 1, 2], actual)
