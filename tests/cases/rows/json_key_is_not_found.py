"""The primary key column has the JSON type, and a key has whitespace, as `json.dumps` writes it.
A write normalizes the text, but `get` and `delete` look up the text as it was given. `get` reports
the acknowledged row as absent, and `delete` is acknowledged and leaves it. In the control the key
has no whitespace.
"""

import json

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

import pennon

KEY = json.dumps(["tenant", 7], separators=(",", ":") if IS_CONTROL else None)
SCHEMA = pa.schema([("id", pa.json_()), ("text", pa.string())])

with Cluster(*SMALL_CLUSTER) as cluster:
    try:
        table = cluster.connect().create_table("t", SCHEMA, primary_key="id")
        table.append([{"id": KEY, "text": "private"}])
        fetched_count = table.get([KEY]).num_rows
        table.delete([KEY])
        remaining_count = table.snapshot().to_lance().count_rows()
    except pennon.InvalidInputError as error:
        finish(True, "a refusal, or the right rows", error)
finish(
    (fetched_count, remaining_count) == (1, 0),
    "get returns 1 row, and the delete leaves 0",
    f"get returns {fetched_count} rows, and the delete leaves {remaining_count}",
)
