"""A packed struct has a string child. A write with both a null struct and a value is refused with
"cannot encode the rows", although plain Lance stores it. Such rows must also survive a
compaction. With --control the struct is not packed.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    empty_caches,
    finish,
    wait_until,
)
from support.lance_clients import open_dataset

metadata = None if IS_CONTROL else {"lance-encoding:packed": "true"}
value_type = pa.struct({"text": pa.string(), "vector": pa.list_(pa.float32(), 2)})
schema = pa.schema([("id", pa.int64()), pa.field("value", value_type, metadata=metadata)])
rows = [
    {"id": key, "value": {"text": str(key), "vector": [key, 1]} if key % 2 else None}
    for key in range(140)
]

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", schema.empty_table())
    for row in rows[:130]:
        table.append([row])
    print(attempt(lambda: table.append(rows[130:]))[0])
    is_compacted = bool(wait_until(lambda: len(open_dataset(cluster).get_fragments()) < 100, 30))
    empty_caches(cluster)
    taken_rows = cluster.connect().open_table("t").take(range(140)).select(schema.names).to_pylist()
    has_all_rows = taken_rows == rows == open_dataset(cluster).to_table().sort_by("id").to_pylist()
finish(is_compacted and has_all_rows, "all rows, compacted", f"{has_all_rows=}, {is_compacted=}")
