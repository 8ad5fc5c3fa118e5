"""A delete has `"Author" != reviewer`, in which LanceDB reads a column. It is taken for a string, and
every row is deleted. A refusal is right. The control has backticks.
"""

import lancedb
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import list_ids

import pennon

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table(
        {"id": range(4), "Author": ["a", "b", "c", "d"], "reviewer": ["a", "x", "c", "d"]}
    )
    condition = "`Author` != reviewer" if IS_CONTROL else '"Author" != reviewer'
    plain_table = lancedb.connect(f"{cluster.dir}/plain").create_table("drafts", rows)
    plain_table.delete(condition)
    table = cluster.connect().create_table("drafts", rows, primary_key="id")
    result, _ = attempt(lambda: table.delete(where=condition))
    ids, expected_ids = list_ids(table.snapshot().to_lance()), list_ids(plain_table.to_lance())
    is_right = (
        len(ids) == 4 if isinstance(result, pennon.InvalidInputError) else ids == expected_ids
    )
    finish(
        is_right,
        f"ids {expected_ids} remain, as in LanceDB, or the filter is refused",
        f"ids {ids} remain",
    )
