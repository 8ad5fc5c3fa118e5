"""An Arrow stream that is no iterator gives the next 3 batches of a queue each time it is opened,
and all batches are equal. An append fails after 2 batches. Its retry takes the stream for one that
restarts, and is acknowledged without the consumed rows. With --control the batches differ.
"""

from collections import deque

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon

SCHEMA = pa.schema([("value", pa.int64())])
ROW_COUNT, PAGE_BATCH_COUNT = 9, 3
row_queue = deque(range(ROW_COUNT) if IS_CONTROL else [0] * ROW_COUNT)
failures = [TimeoutError("the source timed out")]


def read_page():
    for index in range(min(PAGE_BATCH_COUNT, len(row_queue))):
        if index == 2 and failures:
            raise failures.pop()
        yield pa.record_batch({"value": [row_queue.popleft()]})


class PagedStream:
    def __arrow_c_stream__(self, requested_schema=None):
        return pa.RecordBatchReader.from_batches(SCHEMA, read_page()).__arrow_c_stream__()


with Cluster(*SMALL_CLUSTER) as cluster:
    table, stream = cluster.connect().create_table("t", SCHEMA), PagedStream()
    while row_queue:
        result, _ = attempt(lambda: table.append(stream))
        if isinstance(result, pennon.InvalidInputError):
            finish(True, "all rows, or a refusal", result)
    row_count = table.describe().row_count
finish(row_count == ROW_COUNT, "all rows, or a refusal", f"{row_count} of {ROW_COUNT} rows")
