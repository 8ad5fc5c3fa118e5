"""A key column is cast from int32 to int64. The client takes a current snapshot, opens one from before
the cast, and deletes through the current one a key that it has just fetched from it. Each attempt
is refused with `InvalidInput`, since int32 cannot hold the key. The control opens no old snapshot.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

KEY = 2**40

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": pa.array([1], pa.int32())})
    table = cluster.connect().create_table("t", rows, primary_key="id")
    table.snapshot().to_lance().alter_columns({"path": "id", "data_type": pa.int64()})
    table.append([{"id": KEY}])
    snapshot = table.snapshot()
    if not IS_CONTROL:
        table.snapshot(version=1)
    assert snapshot.get([KEY]).num_rows == 1
    results = [attempt(lambda: snapshot.delete([KEY]))[0] for _ in range(2)]
    row_count = table.get([KEY]).num_rows
finish(row_count == 0, "the row is deleted", [format_result(result) for result in results])
