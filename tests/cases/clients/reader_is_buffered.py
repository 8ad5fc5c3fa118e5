# needs: cluster
# load: heavy
"""A RecordBatchReader of 400 MiB is appended. docs/clients.md says that a write over 2 MiB is
streamed. The client must not hold the whole input in memory.
"""

import resource

import numpy as np
import pyarrow as pa
from support.harness import exit_case

import pennon

BATCH_COUNT, ROWS_PER_BATCH, DIMENSION, MAX_GROWTH_MIB = 100, 1024, 1024, 200
SCHEMA = pa.schema([("id", pa.int64()), ("vector", pa.list_(pa.float32(), DIMENSION))])


def generate_batches(batch_indexes):
    for index in batch_indexes:
        values = np.random.default_rng(index).random(ROWS_PER_BATCH * DIMENSION, dtype=np.float32)
        keys = np.arange(ROWS_PER_BATCH) + index * ROWS_PER_BATCH
        yield pa.record_batch(
            [pa.array(keys), pa.FixedSizeListArray.from_arrays(pa.array(values), DIMENSION)],
            schema=SCHEMA,
        )


def get_peak_rss_mib():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


table = pennon.connect().create_table("memories", SCHEMA, primary_key="id")
table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches([BATCH_COUNT])))
initial_mib = get_peak_rss_mib()
table.append(pa.RecordBatchReader.from_batches(SCHEMA, generate_batches(range(BATCH_COUNT))))
growth_mib = get_peak_rss_mib() - initial_mib
print(
    f"expected the client's peak RSS to grow by under {MAX_GROWTH_MIB} MiB for a reader of 400 MiB, got {growth_mib} MiB"
)
exit_case(has_failed=growth_mib >= MAX_GROWTH_MIB)
