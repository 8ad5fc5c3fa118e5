"""257 upserts of single-use Arrow streams that allow no weak reference get `Conflict`. The oldest retries are
acknowledged and write no row. docs/clients.md: such a retry is refused. The control has 256 streams.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon


class Stream:
    __slots__ = ("reader",)

    def __init__(self, key):
        self.reader = pa.table({"id": [0, key]}).to_reader()

    def __arrow_c_stream__(self, requested_schema=None):
        return self.reader.__arrow_c_stream__()


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], "id")
    snapshot = table.snapshot()
    table.upsert([{"id": 0}])
    streams = {key + 1: Stream(key + 1) for key in range(256 if IS_CONTROL else 257)}
    for stream in streams.values():
        assert isinstance(attempt(lambda: snapshot.upsert(stream))[0], pennon.ConflictError)
    results = {key: attempt(lambda: table.upsert(stream))[0] for key, stream in streams.items()}
    acknowledged_keys = [key for key in results if not isinstance(results[key], Exception)]
    lost_keys = [key for key in acknowledged_keys if table.get([key]).num_rows == 0]
finish(
    not lost_keys,
    "each retry writes its rows or is refused",
    f"{len(lost_keys)} lost; {results[1]}",
)
