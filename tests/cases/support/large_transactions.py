"""Reads of large Lance transactions through a node that is smaller than the one that accepted them."""

from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa

from .deployment import Deployment
from .harness import IS_CONTROL, MIB, PeakRss, attempt, finish, format_result
from .lance_clients import build_table_options


def append_with_properties(dataset, properties):
    fragments = lance.fragment.write_fragments(pa.table({"id": [1]}), dataset)
    operation = lance.LanceOperation.Append(fragments)
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=properties)
    lance.LanceDataset.commit(dataset, transaction)


def start_reader(cluster, memory_mib):
    reader = cluster.add_cache_node(102)
    reader.config["memory_bytes"] = memory_mib * MIB
    cluster.update_peers(reader)
    cluster.start(reader)
    cluster.require_ready(reader)
    return reader


def check_reader_memory(commit_count, transaction_mib, writer_memory_mib, reader_memory_mib):
    properties = {"note": "a" * (100 if IS_CONTROL else transaction_mib * MIB)}

    def open_dataset(node):
        return lance.dataset(**build_table_options(cluster, url=node.url))

    def count_transactions(node):
        versions = [info["version"] for info in open_dataset(node).versions()]
        with ThreadPoolExecutor(commit_count) as executor:
            results = executor.map(lambda it: open_dataset(node).read_transaction(it), versions)
            return sum(it.transaction_properties == properties for it in results)

    config = {"memory_bytes": writer_memory_mib * MIB}
    with Deployment(1, 1, cache=config, latency_ms=(0, 0)) as cluster:
        cluster.connect().create_table("t", [{"id": 0}])
        for _ in range(commit_count):
            append_with_properties(open_dataset(cluster.caches[0]), properties)
        reader = start_reader(cluster, reader_memory_mib)
        with PeakRss([{"pid": reader.process.pid}]) as peak:
            transaction_count, _ = attempt(lambda: count_transactions(reader))
    finish(
        transaction_count == commit_count and peak.mib <= reader_memory_mib * 1.15,
        f"{commit_count} transactions, and about {reader_memory_mib} MiB at most",
        f"{format_result(transaction_count)}, {peak.mib} MiB",
    )
