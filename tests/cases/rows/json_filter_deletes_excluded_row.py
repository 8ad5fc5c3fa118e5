"""A delete has `!=` on a JSON column, with the text that was written. The column has normalized text,
so the excluded rows are deleted too. A refusal is right. In the control the text has no spaces.
"""

import json

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import list_ids

import pennon

with Cluster(*SMALL_CLUSTER) as cluster:
    separators = (",", ":") if IS_CONTROL else None
    retained_text, other_text = (
        json.dumps({"hold": value}, separators=separators) for value in (True, False)
    )
    rows = pa.table(
        {
            "id": [1, 2, 3],
            "policy": pa.array([retained_text, other_text, retained_text], pa.json_()),
        }
    )
    table = cluster.connect().create_table("documents", rows, primary_key="id")
    result, _ = attempt(lambda: table.delete(where=f"policy != '{retained_text}'"))
    ids = list_ids(table.snapshot().to_lance())
    expected_ids = [1, 2, 3] if isinstance(result, pennon.InvalidInputError) else [1, 3]
    finish(
        ids == expected_ids,
        "ids [1, 3] remain, or the filter is refused",
        f"ids {ids} remain after {result!r}",
    )
