"""A delete has `IN` on a float32 field of a struct. Lance rounds the list to the type of a top-level
column only, so a delete that rounds it removes rows that Lance keeps. A refusal is right.
The control filters a top-level column with the same values.
"""

import tempfile

import lance
import lancedb
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

import pennon

scores = pa.array([0.1, 0.5, 0.7, 0.9], pa.float32())
metadata = pa.StructArray.from_arrays([scores], ["score"])
rows = pa.table({"id": range(4), "score": scores, "metadata": metadata})
CONDITION = f"{'score' if IS_CONTROL else 'metadata.score'} IN (0.1, 0.5, 0.7)"

with tempfile.TemporaryDirectory() as directory:
    dataset = lance.write_dataset(rows, f"{directory}/a.lance")
    dataset.delete(CONDITION)
    lancedb_table = lancedb.connect(directory).create_table("b", rows)
    lancedb_table.delete(CONDITION)
    expected_ids = dataset.to_table()["id"].to_pylist()
    assert lancedb_table.to_arrow()["id"].to_pylist() == expected_ids

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", rows, primary_key="id")
    try:
        table.delete(where=CONDITION)
    except pennon.InvalidInputError as error:
        finish(True, "a refusal", error)
    ids = table.get(range(4))["id"].to_pylist()
finish(ids == expected_ids, f"a refusal, or the remaining ids {expected_ids}", ids)
