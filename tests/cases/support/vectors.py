"""Tables of random vectors, and the store's counters."""

import numpy as np
import pyarrow as pa
import requests

DIMENSION, BATCH_ROW_COUNT = 768, 5000
generator = np.random.default_rng(0)


def build_rows(first_id):
    vectors = pa.FixedSizeListArray.from_arrays(
        generator.random(BATCH_ROW_COUNT * DIMENSION, dtype=np.float32), DIMENSION
    )
    return pa.table({"id": np.arange(first_id, first_id + BATCH_ROW_COUNT), "vector": vectors})


def create_vector_table(database, name, row_count):
    """A row takes 3 KB. `row_count` is a multiple of BATCH_ROW_COUNT."""
    table = database.create_table(name, build_rows(0))
    for first_id in range(BATCH_ROW_COUNT, row_count, BATCH_ROW_COUNT):
        table.append(build_rows(first_id))
    return table


def take_random_rows(table, row_count, fetch_count):
    for row_ids in generator.integers(0, row_count, (fetch_count, 10)).tolist():
        table.take(row_ids)


def get_store_read_bytes(cluster):
    store = cluster.ready["store"]
    headers = {"Authorization": f"Bearer {store['secret_access_key']}"}
    return requests.get(f"{store['endpoint']}/_control/counters", headers=headers).json()[
        "read_bytes"
    ]
