"""A row with a null struct is updated, and pylance then adds a field to that struct, which has a
required field. A Lance scan reads every row, but get, take and update of the live rows near the
replaced one fail with `Internal`, also after a restart.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

ROW_COUNT = 5000
null_index = -1 if IS_CONTROL else 3
metadata_type = pa.struct([pa.field("source", pa.string(), nullable=False)])

with Cluster(*FAST_STORE) as cluster:
    metadata = pa.array(
        [None if i == null_index else {"source": "chat"} for i in range(ROW_COUNT)], metadata_type
    )
    rows = pa.table({"id": range(ROW_COUNT), "metadata": metadata, "count": [0] * ROW_COUNT})
    table = cluster.connect().create_table("memories", rows, primary_key="id")
    table.update([{"id": 3, "metadata": {"source": "email"}}])
    table.snapshot().to_lance().add_columns(
        lambda batch: pa.record_batch(
            {"metadata": pa.StructArray.from_arrays([batch["id"]], ["rank"])}
        )
    )

    snapshot = table.snapshot()
    scanned_count = snapshot.to_lance().to_table().num_rows
    keys = range(0, ROW_COUNT, 50)
    errors = [
        it for key in keys if isinstance(it := attempt(lambda: snapshot.get([key]))[0], Exception)
    ]
    update, _ = attempt(lambda: table.update([{"id": 10, "count": 1}]))
    finish(
        not errors and not isinstance(update, Exception),
        "get and update succeed, as the scan does",
        f"the scan read {scanned_count} rows; {len(errors)} of {len(keys)} gets failed {errors[:1]}; update: {update!r:.60}",
    )
