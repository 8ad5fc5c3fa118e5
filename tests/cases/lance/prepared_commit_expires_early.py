"""A pylance append and a merge are prepared, and passed to `table.commit` 8 s after their read
version was replaced. retention_s and history_s are 2. A read version must be usable for 120 s, but
both commits get the non-retryable `VersionNotFound`.
"""

import time

import lance
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster(*FAST_STORE, "--cache-set", "history_s=2") as cluster:
    retention_s = None if IS_CONTROL else 2
    table = cluster.connect().create_table(
        "memories", [{"id": 1, "value": 1}, {"id": 2, "value": 1}], "id", retention_s=retention_s
    )
    snapshot = table.snapshot(table.upsert([{"id": 1, "value": 2}]).version)
    dataset = snapshot.to_lance()

    def build_row(key):
        return pa.table({"id": [key], "value": [9]}, schema=dataset.schema)

    append = lance.fragment.write_fragments(build_row(3), dataset, return_transaction=True)
    merge, _ = (
        dataset.merge_insert("id")
        .when_matched_update_all()
        .when_not_matched_insert_all()
        .execute_uncommitted(build_row(2))
    )
    table.upsert([{"id": 1, "value": 3}])
    time.sleep(8)
    calls = {
        "native upsert": lambda: snapshot.upsert(build_row(4)),
        "append": lambda: table.commit(append),
        "merge": lambda: table.commit(merge),
    }
    outcomes = {name: attempt(call)[0] for name, call in calls.items()}
    finish(
        not any(isinstance(outcome, Exception) for outcome in outcomes.values()),
        "all three writes land",
        outcomes,
    )
