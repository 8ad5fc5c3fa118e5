"""A table is created with Lance's `lance-encoding:packed=true` on a list of structs instead of on
its element. The write is acknowledged and readable from the cache, but after a restart of the cache
nodes no row can be read, and pylance returns another column's values. `--control` packs the
element.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

import pennon

metadata, point_type = (
    {"lance-encoding:packed": "true"},
    pa.struct([("x", pa.int32()), ("y", pa.int32())]),
)
if IS_CONTROL:
    points_field = pa.field("points", pa.list_(pa.field("item", point_type, metadata=metadata)))
else:
    points_field = pa.field("points", pa.list_(point_type), metadata=metadata)
rows = [{"points": [{"x": 1, "y": 2}], "score": 100}, {"points": [{"x": 3, "y": 4}], "score": 101}]

with Cluster(*FAST_STORE) as cluster:
    data = pa.Table.from_pylist(rows, pa.schema([points_field, ("score", pa.int32())]))
    result, _ = attempt(lambda: cluster.connect().create_table("t", data))
    if isinstance(result, pennon.InvalidInputError):
        finish(True, "the rows are stored or refused", f"refused: {result}")
    assert result.take([0, 1]).to_pylist() == rows
    for node in cluster.caches:
        cluster.kill(node)
    for node in cluster.caches:
        cluster.start(node)
    table = cluster.connect().open_table("t")
    actual_rows, _ = attempt(lambda: table.take([0, 1]).to_pylist())
    scores, _ = attempt(
        lambda: table.snapshot().to_lance().to_table(columns=["score"])["score"].to_pylist()
    )
finish(
    actual_rows == rows and scores == [100, 101],
    f"take returns {rows}, and a scan returns the scores [100, 101]",
    f"take returns {actual_rows!r}, and a scan returns the scores {scores}",
)
