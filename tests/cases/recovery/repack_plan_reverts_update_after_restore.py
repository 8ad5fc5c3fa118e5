"""A repack of columns is planned at a version that `pennon restore` loses. Its tasks run after the
restore, read the lost version's file, and replace a value that was written after the restore.
A repack that is planned after the restore must land.
With --control the version is archived, and Lance reports a conflict.
"""

import time

import lance
import pyarrow as pa
from lance.optimize import Compaction
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result


def build_rows():
    keys = range(3000)
    return pa.table(
        {
            "id": keys,
            "value": keys,
            "score": [float("nan") if key % 2 else None for key in keys],
            "label": pa.array([str(key % 7) for key in keys]).dictionary_encode(),
            "spans": [[{"text": "a" * key}] * (key % 5) if key % 9 else None for key in keys],
        }
    )


def open_dataset():
    return cluster.connect().open_table("t").snapshot().to_lance()


def update_column(value):
    dataset = open_dataset()
    rows = pa.table({"id": [0], "value": [value]})
    fragment, field_ids = dataset.get_fragments()[0].update_columns(rows, "id")
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def run_plan():
    return Compaction.commit(open_dataset(), [task.execute(open_dataset()) for task in plan.tasks])


with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    cluster.connect().create_table("t", [{"id": 0, "value": 0}])
    open_dataset().insert(build_rows(), mode="overwrite")
    cluster.require_command("archive")
    update_column(1)
    options = {"scope": "repack_columns", "max_data_files_per_fragment": 1}
    plan = Compaction.plan(open_dataset(), options)
    assert plan.tasks
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
    update_column(2)
    print(format_result(attempt(run_plan)[0]))
    values = open_dataset().head(1)["value"].to_pylist()
    for name in ["score", "label", "spans"]:
        open_dataset().add_columns(build_rows().select([name]).rename_columns([f"{name}_copy"]))
    plan = Compaction.plan(open_dataset(), options)
    assert run_plan().files_added == 1
finish(values == [2], [2], values)
