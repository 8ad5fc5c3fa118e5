"""An Arrow stream that is no iterator gives the next 3 batches of a queue each time it is opened.
An append fails after 2 batches, and is retried with the same stream. The client
takes the queue's later batches for a restart. So the retry is acknowledged without the first 2
batches, and the probe consumes and discards one more, which no call has reported. The retry must
write the same rows or be refused (docs/clients.md, Readers). In the control the first append does
not fail.
"""

from collections import deque

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon

SCHEMA = pa.schema([("id", pa.int64())])
ROW_COUNT, PAGE_BATCH_COUNT = 9, 3


class QueueStream:
    def __init__(self):
        self.row_queue = deque(range(ROW_COUNT))
        self.should_fail = not IS_CONTROL

    def read_batches(self):
        for index in range(min(PAGE_BATCH_COUNT, len(self.row_queue))):
            if index == 2 and self.should_fail:
                self.should_fail = False
                raise TimeoutError("the source timed out")
            yield pa.record_batch({"id": [self.row_queue.popleft()]})

    def __arrow_c_stream__(self, requested_schema=None):
        reader = pa.RecordBatchReader.from_batches(SCHEMA, self.read_batches())
        return reader.__arrow_c_stream__()


with Cluster(*SMALL_CLUSTER) as cluster:
    table, stream = cluster.connect().create_table("t", SCHEMA), QueueStream()
    while stream.row_queue:
        result, _ = attempt(lambda: table.append(stream))
        if isinstance(result, pennon.InvalidInputError) and "consumed" in str(result):
            finish(True, "all rows, or a refusal", result)
    stored_ids = table.snapshot().to_lance().to_table()["id"].to_pylist()
finish(stored_ids == list(range(ROW_COUNT)), "all rows, or a refusal", stored_ids)
