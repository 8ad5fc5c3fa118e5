"""An upsert of a buffer of batches that has a length, and that its Arrow stream drains, gets `Conflict`.
The retry is acknowledged without the rows. In the control the buffer has no length.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

import pennon

batches = [pa.record_batch({"id": [0, 1]})]
SCHEMA = batches[0].schema


class Buffer:
    def __arrow_c_stream__(self, requested_schema=None):
        source = (batches.pop(0) for _ in range(len(batches)))
        return pa.RecordBatchReader.from_batches(SCHEMA, source).__arrow_c_stream__()


class SizedBuffer(Buffer):
    def __len__(self):
        return len(batches)


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], "id")
    snapshot, buffer = table.snapshot(), Buffer() if IS_CONTROL else SizedBuffer()
    table.upsert([{"id": 0}])
    assert isinstance(attempt(lambda: snapshot.upsert(buffer))[0], pennon.ConflictError)
    result, _ = attempt(lambda: table.upsert(buffer))
    is_lost = not isinstance(result, Exception) and table.get([1]).num_rows == 0
finish(not is_lost, "the retry writes its rows or is refused", format_result(result))
