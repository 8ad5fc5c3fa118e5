"""A vector search after a compaction, which pylance 14 answers wrongly with stable row ids."""

import pyarrow as pa
from support.harness import finish
from support.lance_clients import open_dataset

ROWS = pa.table(
    {
        "id": range(400),
        "vector": pa.array([[key, 0] for key in range(400)], pa.list_(pa.float32(), 2)),
    }
)


def check_search_after_compaction(cluster, dataset):
    """`dataset` is table `t`, with `ROWS` in several fragments."""
    dataset.create_index("vector", "IVF_FLAT", num_partitions=1)
    dataset.delete("id < 3")
    dataset.optimize.compact_files()
    neighbors = open_dataset(cluster).to_table(nearest={"column": "vector", "q": [0, 0], "k": 5})
    keys, expected_keys = neighbors["id"].to_pylist(), [3, 4, 5, 6, 7]
    finish(keys == expected_keys, expected_keys, keys)
