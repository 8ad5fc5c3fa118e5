"""A delete has `DATE '2026-03-10 15:00:00'`, of which Lance takes the date. It deletes 15 more hours of
rows. A refusal is right. In the control the literal has no time.
"""

import datetime

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import list_ids

import pennon

with Cluster(*SMALL_CLUSTER) as cluster:
    times = [datetime.datetime(2026, 3, 9) + datetime.timedelta(hours=hour) for hour in range(48)]
    rows, cutoff = (
        pa.table({"id": range(48), "created_at": times}),
        datetime.datetime(2026, 3, 10, 15),
    )
    condition = f"created_at < DATE '{cutoff.date() if IS_CONTROL else cutoff}'"
    plain_dataset = lance.write_dataset(rows, f"{cluster.dir}/plain.lance")
    plain_dataset.delete(condition)
    table = cluster.connect().create_table("events", rows, primary_key="id")
    result, _ = attempt(lambda: table.delete(where=condition))
    ids, expected_ids = list_ids(table.snapshot().to_lance()), list_ids(plain_dataset)
    is_right = (
        len(ids) == 48 if isinstance(result, pennon.InvalidInputError) else ids == expected_ids
    )
    finish(
        is_right,
        f"{len(expected_ids)} rows remain, as in Lance, or the filter is refused",
        f"{len(ids)} remain",
    )
