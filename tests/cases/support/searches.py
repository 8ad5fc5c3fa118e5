"""Tables for filters and searches, and the recall of a search."""

import lancedb
import numpy as np
import pyarrow as pa
from support.harness import wait_until
from support.indexer import start_indexer, wait_until_indexed

SCANNED_ENTRIES = "pennon_search_scanned_entries_total"


def list_ids(dataset):
    return sorted(dataset.to_table(columns=["id"])["id"].to_pylist())


def build_rows(vectors, first_id=0):
    values = pa.array(vectors.astype(np.float32).ravel())
    column = pa.FixedSizeListArray.from_arrays(values, vectors.shape[1])
    return pa.table({"id": range(first_id, first_id + len(vectors)), "vector": column})


def generate_vectors(row_count, dimension, seed):
    """Samples 100 Gaussian clusters, whose centers do not depend on `seed`."""
    centers = np.random.default_rng(0).normal(size=(100, dimension))
    generator = np.random.default_rng(seed)
    noise = 0.7 * generator.normal(size=(row_count, dimension))
    return centers[generator.integers(100, size=row_count)] + noise


def build_indexes(cluster, table):
    """Starts an indexer, and waits until it has built the table's indexes."""
    start_indexer(cluster)
    assert wait_until_indexed(table, 300), table.list_indexes()


def load_index(cluster, table, query):
    """A search is exact until the node has loaded the index, which the first search starts."""

    def scans_index():
        table.search(query)
        return cluster.metric(cluster.caches[0], SCANNED_ENTRIES) > 0

    assert wait_until(scans_index, 120)


def measure_recall(search_ids, vectors, queries):
    """The recall@10 for the L2 distance. A row's id is its index in `vectors`."""
    nearest_ids = [np.argsort(((vectors - query) ** 2).sum(axis=1))[:10] for query in queries]
    is_found = [np.isin(ids, search_ids(it)) for ids, it in zip(nearest_ids, queries, strict=True)]
    return round(np.mean(is_found), 2)


def connect_remote_client(cluster):
    return lancedb.connect(
        "db://test", api_key=cluster.key, region="any", host_override=cluster.url
    )
