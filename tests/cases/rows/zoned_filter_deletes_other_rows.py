"""A delete compares a column in Asia/Seoul with a TIMESTAMP that has no offset. Lance reads that in the
column's zone, and the delete removes 9 more hours of rows. A refusal is right. The control's zone is UTC.
"""

import datetime

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import list_ids

import pennon

with Cluster(*SMALL_CLUSTER) as cluster:
    first_time_s = int(datetime.datetime(2026, 6, 1, tzinfo=datetime.timezone.utc).timestamp())
    time_type = pa.timestamp("s", "UTC" if IS_CONTROL else "Asia/Seoul")
    rows = pa.table(
        {
            "id": range(72),
            "seen_at": pa.array([first_time_s + 3600 * hour for hour in range(72)], time_type),
        }
    )
    condition = "seen_at < TIMESTAMP '2026-06-03 00:00:00'"
    plain_dataset = lance.write_dataset(rows, f"{cluster.dir}/plain.lance")
    plain_dataset.delete(condition)
    table = cluster.connect().create_table("visits", rows, primary_key="id")
    result, _ = attempt(lambda: table.delete(where=condition))
    ids, expected_ids = list_ids(table.snapshot().to_lance()), list_ids(plain_dataset)
    is_right = (
        len(ids) == 72 if isinstance(result, pennon.InvalidInputError) else ids == expected_ids
    )
    finish(
        is_right,
        f"{len(expected_ids)} rows remain, as in Lance, or the filter is refused",
        f"{len(ids)} remain",
    )
