# load: heavy
"""A pylance commit whose transaction has over 5 MiB loses its race, and its retry fails with 412
"exists, and objects cannot be overwritten", if
1. the handle has uploaded 4,096 or more files for the commit, or
2. the winner is another thread's append through the same dataset object.
No fault is injected: the proxy only orders the two commits. Nothing is lost.

With --control the commit has 4,000 files, and the winner has its own dataset object.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset
from support.tcp_proxies import TcpProxy

pending_datasets = []


def append_before_creation(data):
    if b"/version/create" in data and pending_datasets:
        lance.write_dataset(pa.table({"id": [-1]}), pending_datasets.pop(), mode="append")


def commit_append(name, file_count, is_handle_shared):
    cluster.connect().create_table(name, [{"id": 0}])
    dataset = lance.dataset(**build_table_options(cluster, name, f"http://{proxy.address}"))
    fragments = lance.fragment.write_fragments(
        pa.table({"id": range(file_count)}), dataset, max_rows_per_file=1, max_rows_per_group=1
    )
    operation, properties = lance.LanceOperation.Append(fragments), {"note": "a" * 6 * MIB}
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=properties)
    pending_datasets.append(dataset if is_handle_shared else open_dataset(cluster, name))
    result, _ = attempt(lambda: lance.LanceDataset.commit(dataset, transaction).version)
    return result if isinstance(result, int) else str(result).split("status code: ")[-1][:23]


with Cluster(*SMALL_CLUSTER) as cluster:
    proxy = TcpProxy(cluster.url)
    proxy.before_request = append_before_creation
    actual = [
        commit_append("many_files", 4000 if IS_CONTROL else 4100, False),
        commit_append("shared_handle", 1, not IS_CONTROL),
    ]
finish(actual == [3, 3], [3, 3], actual)
