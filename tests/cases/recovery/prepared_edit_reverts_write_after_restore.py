"""An edit of a fragment that outlives `pennon restore` is prepared at a lost version. A write to that
fragment then gets the same version number, so Lance finds no conflict, and the edit reverts the write.
With --control the version is archived, so that it is not lost.
"""

import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

# The resolution of modification times in S3.
STORE_CLOCK_STEP_S = 1


def build_update(table):
    update = table.snapshot().to_lance().merge_insert("id").when_matched_update_all()
    return update.write_mode("rewrite_columns")


with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    rows = pa.table({"id": [0, 1], "text": ["a", "a"], "count": [0, 0]})
    table = cluster.connect().create_table("t", rows.schema, primary_key="id")
    table.snapshot().to_lance().insert(rows)
    cluster.require_command("archive")
    table.snapshot().to_lance().update_config({"key": "value"})
    transaction = build_update(table).execute_uncommitted(pa.table({"id": [0], "count": [1]}))[0]
    if IS_CONTROL:
        cluster.require_command("archive")
    time.sleep(STORE_CLOCK_STEP_S)
    cluster.recreate_cluster()
    cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    build_update(table).execute(pa.table({"id": [1], "count": [2]}))
    print(format_result(attempt(lambda: table.commit(transaction))[0]))
    # An edit that is prepared after the restore lands.
    table.commit(build_update(table).execute_uncommitted(pa.table({"id": [0], "count": [3]}))[0])
    counts = table.snapshot().to_lance().to_table().sort_by("id")["count"].to_pylist()
finish(counts == [3, 2], [3, 2], counts)
