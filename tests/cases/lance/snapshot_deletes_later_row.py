"""In a table without a primary key, a snapshot deletes the id of a row that was appended after it.
The delete must get `Conflict`, but removes the row. With --control the table has a primary key.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table(
        "events", [{"id": 0}], primary_key="id" if IS_CONTROL else None
    )
    snapshot = table.snapshot()
    row_ids = table.append([{"id": 1}]).row_ids
    outcome, _ = attempt(lambda: snapshot.delete(row_ids=range(10)))
    row_count = table.take(row_ids).num_rows
    finish(
        row_count == 1,
        "the later row survives",
        f"{outcome!r}; {row_count} of 1 later rows are left",
    )
