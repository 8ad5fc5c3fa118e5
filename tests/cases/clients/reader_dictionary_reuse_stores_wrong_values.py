"""A RecordBatchReader refills one buffer for each batch, and that buffer holds the values of a
dictionary column. The append is acknowledged, and every batch gets the first batch's values.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

BATCH_COUNT, BATCH_ROW_COUNT = 3, 4
SCHEMA = pa.schema({"id": pa.int64(), "owner": pa.dictionary(pa.int32(), pa.int64())})


def generate_batches():
    owners = np.zeros(BATCH_ROW_COUNT, np.int64)
    indices = pa.array(range(BATCH_ROW_COUNT), pa.int32())
    for batch_index in range(BATCH_COUNT):
        ids = np.arange(BATCH_ROW_COUNT) + batch_index * BATCH_ROW_COUNT
        owners[:] = ids + 100
        values = pa.array(owners.copy() if IS_CONTROL else owners)
        yield pa.record_batch([ids, pa.DictionaryArray.from_arrays(indices, values)], schema=SCHEMA)


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table(
        "t", pa.schema({"id": pa.int64(), "owner": pa.int64()}), primary_key="id"
    )
    table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches()))
    keys = list(range(BATCH_COUNT * BATCH_ROW_COUNT))
    expected, actual = [key + 100 for key in keys], table.get(keys)["owner"].to_pylist()
    finish(actual == expected, expected, actual)
