"""Tables that have an index and one unindexed fragment when the catalog is restored."""

import contextlib
import os
import time

import lance
import numpy as np
import pyarrow as pa

from .deployment import Deployment


def build_rows(keys, offset=0):
    values = np.repeat(np.array(keys, "f4") + offset, 4)
    vectors = pa.FixedSizeListArray.from_arrays(values, 4)
    return pa.table({"id": keys, "owner": [f"o{key + offset}" for key in keys], "vector": vectors})


class IndexedTable:
    def __init__(self, cluster, name, index_type):
        self.cluster, self.name, self.index_type = cluster, name, index_type
        cluster.connect().create_table(name, build_rows(range(100)), "id")
        self.build_index()
        self.open_dataset().insert(build_rows([100]))

    def open_dataset(self):
        return self.cluster.connect().open_table(self.name).snapshot().to_lance()

    def build_index(self):
        if self.index_type == "IVF_FLAT":
            self.open_dataset().create_index("vector", "IVF_FLAT", num_partitions=1, replace=True)
        else:
            self.open_dataset().create_scalar_index("owner", self.index_type, replace=True)

    def optimize_index(self, merge_count=10):
        self.open_dataset().optimize.optimize_indices(num_indices_to_merge=merge_count)

    def update_columns(self):
        """Gives row 0 the values of key 1000, within its fragment."""
        dataset = self.open_dataset()
        fragment, ids = dataset.get_fragments()[0].update_columns(build_rows([0], 1000), "id")
        operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=ids)
        lance.LanceDataset.commit(dataset, operation, dataset.version)

    def search_updated_values(self):
        query = {
            "IVF_FLAT": {"nearest": {"column": "vector", "q": [1000.0] * 4, "k": 1}},
            "INVERTED": {"full_text_query": "o1000"},
        }.get(self.index_type, {"filter": "owner = 'o1000'"})
        return self.open_dataset().to_table(**query)["id"].to_pylist()

    def count_unindexed_rows(self):
        dataset = self.open_dataset()
        return dataset.stats.index_stats(dataset.describe_indices()[0].name)["num_unindexed_rows"]


@contextlib.contextmanager
def start_cluster():
    with Deployment(1, 1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}) as cluster:
        options = cluster.get_storage_options()
        os.environ.update({name.upper(): value for name, value in options.items()})
        os.environ["AWS_ENDPOINT_URL"] = options["aws_endpoint"]
        yield cluster


def restore_catalog(cluster):
    # The store's times have a resolution of one second.
    time.sleep(1)
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
