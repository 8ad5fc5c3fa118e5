"""A Lance client replaces a text index after the version in which another client added a segment to it has
expired. That segment stays beside the new one, so a full-text search returns its rows twice.
"""

import lance
import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import build_table_options, open_dataset


def build_rows(keys):
    return pa.table({"id": keys, "text": [f"w{key}" for key in keys]})


with Cluster(*SMALL_CLUSTER, "--catalog-set", "default_retention_s=2") as cluster:
    lance.write_dataset(build_rows(range(1000)), **build_table_options(cluster))
    open_dataset(cluster).create_scalar_index("text", "INVERTED")
    open_dataset(cluster).insert(build_rows(range(1000, 1100)))
    stale_dataset = open_dataset(cluster)
    stale_dataset.tags.create("read", stale_dataset.version)
    open_dataset(cluster).optimize.optimize_indices(num_indices_to_merge=0)
    optimized_version = open_dataset(cluster).version
    open_dataset(cluster).insert(build_rows([5000]))
    assert wait_until(
        lambda: all(it["version"] != optimized_version for it in open_dataset(cluster).versions()),
        60,
    ), "no expiry"
    stale_dataset.create_scalar_index("text", "INVERTED", replace=True)
    keys = open_dataset(cluster).to_table(full_text_query="w1050")["id"].to_pylist()
finish(keys == [1050], "the search finds [1050]", keys)
