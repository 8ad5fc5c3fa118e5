"""A vector index and a text index outlive a fragment renumbering. Every later `optimize_indices`
that merges new rows into one of them is refused, on a fresh handle too, until the index is built
again. With --control the last fragment id is below the renumbering threshold.
"""

import dataclasses

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import open_dataset

# The second value is the fragment id of a table that has taken 4 billion commits.
LAST_FRAGMENT_ID = 1000 if IS_CONTROL else 2**32 - 2**28


def build_rows(row_count):
    values = pa.array(np.random.default_rng().random(4 * row_count, np.float32))
    return pa.table(
        {"text": ["some words"] * row_count, "vector": pa.FixedSizeListArray.from_arrays(values, 4)}
    )


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", build_rows(1000))
    dataset = open_dataset(cluster)
    dataset.create_index("vector", "IVF_FLAT", num_partitions=2)
    dataset.create_scalar_index("text", "INVERTED")
    (fragment,) = lance.fragment.write_fragments(
        build_rows(100), dataset, storage_options=dataset.latest_storage_options()
    )
    lance.LanceDataset.commit(
        dataset,
        lance.LanceOperation.Append([dataclasses.replace(fragment, id=LAST_FRAGMENT_ID)]),
        dataset.version,
    )
    assert IS_CONTROL or wait_until(
        lambda: open_dataset(cluster).get_fragment(LAST_FRAGMENT_ID) is None, 60
    ), "no renumbering"

    errors = {}
    with table.pause_compaction():
        for options in [{}, {"num_indices_to_merge": 10}]:
            for name in ["vector_idx", "text_idx"]:
                table.append(build_rows(100))
                error, _ = attempt(
                    lambda: open_dataset(cluster).optimize.optimize_indices(
                        index_names=[name], **options
                    )
                )
                if isinstance(error, Exception):
                    errors[f"{name} {options}"] = str(error).split("<Message>")[-1][:130]
finish(not errors, "all 4 calls of optimize_indices commit", f"{len(errors)} refused: {errors}")
