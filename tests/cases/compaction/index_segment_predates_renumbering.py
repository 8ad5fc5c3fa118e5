"""Two segments of a vector index are built from one version, and one is committed. The other is
committed after a renumbering, from the latest version. It covers a recycled fragment id, so a search
misses the rows of the new fragment. With --control the last fragment id is below the threshold.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import append_fragment, open_dataset

FIRST_RECYCLED_ID = 2**30
LAST_ID = FIRST_RECYCLED_ID + 100 if IS_CONTROL else 2**32 - 2**29


def commit_segment(segment):
    dataset = open_dataset(cluster)
    operation = lance.LanceOperation.CreateIndex([segment], [])
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def build_rows(value):
    values = pa.array(np.full(4, value, np.float32))
    return pa.table({"id": [value], "vector": pa.FixedSizeListArray.from_arrays(values, 4)})


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", build_rows(1))
    append_fragment(open_dataset(cluster), build_rows(2), FIRST_RECYCLED_ID)
    dataset = open_dataset(cluster)
    options = {"num_partitions": 1, "ivf_centroids": np.zeros((1, 4), np.float32)}
    first_segment, second_segment = (
        dataset.create_index_uncommitted(
            "vector", "IVF_FLAT", "vector_idx", fragment_ids=[fragment_id], **options
        )
        for fragment_id in [0, FIRST_RECYCLED_ID]
    )
    commit_segment(first_segment)
    append_fragment(open_dataset(cluster), build_rows(3), LAST_ID)
    assert IS_CONTROL or wait_until(
        lambda: open_dataset(cluster).get_fragment(LAST_ID) is None, 60
    ), "no renumbering"
    table.append(build_rows(4))
    attempt(lambda: commit_segment(second_segment))
    query = {"column": "vector", "q": [4.0] * 4, "k": 10}
    keys = open_dataset(cluster).to_table(nearest=query)["id"].to_pylist()
finish(keys == [4, 3, 2, 1], "the search finds [4, 3, 2, 1]", keys)
