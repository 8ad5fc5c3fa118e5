"""A RecordBatchReader computes each batch's embeddings into one preallocated NumPy array. Every
batch gets the last one's vectors.
"""

import time

import lance
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

BATCH_COUNT, ROW_COUNT, DIMENSION = 5, 100, 8
SCHEMA = pa.schema([("id", pa.int64()), ("vector", pa.list_(pa.float32(), DIMENSION))])


def generate_batches():
    output = np.empty((ROW_COUNT, DIMENSION), np.float32)
    for index in range(BATCH_COUNT):
        time.sleep(0.05)
        output = np.empty_like(output) if IS_CONTROL else output
        ids = np.arange(index * ROW_COUNT, (index + 1) * ROW_COUNT)
        output[:] = ids[:, None]
        yield pa.record_batch(
            [pa.array(ids), pa.FixedSizeListArray.from_arrays(output.ravel(), DIMENSION)],
            schema=SCHEMA,
        )


def count_wrong_rows(rows):
    assert rows.num_rows == BATCH_COUNT * ROW_COUNT
    return sum(row["vector"][0] != row["id"] for row in rows.to_pylist())


with Cluster(*FAST_STORE) as cluster:
    with pq.ParquetWriter(f"{cluster.dir}/rows.parquet", SCHEMA) as writer:
        for batch in generate_batches():
            writer.write_batch(batch)
    dataset = lance.write_dataset(
        pa.RecordBatchReader.from_batches(SCHEMA, generate_batches()), f"{cluster.dir}/rows.lance"
    )
    table = cluster.connect().create_table("memories", SCHEMA, primary_key="id")
    table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches()))
    wrong_count = count_wrong_rows(table.get(range(BATCH_COUNT * ROW_COUNT)))
    finish(
        wrong_count == 0,
        "every row has its own vector",
        f"{wrong_count} of {BATCH_COUNT * ROW_COUNT} rows have another row's vector (local Lance: "
        f"{count_wrong_rows(dataset.to_table())}, Parquet: {count_wrong_rows(pq.read_table(f'{cluster.dir}/rows.parquet'))})",
    )
