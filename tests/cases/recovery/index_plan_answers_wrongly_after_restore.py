"""A distributed index optimization is planned (`OptimizeIndices.plan`) at a version that `pennon restore` loses.
After the restore, an update of the indexed column takes that version's number. The queued tasks then run and
are committed through new handles. The commit lands, and filters return the row for its OLD value only.

Promises: B2, R3, L5. The server checks compaction plans, but not the plans of index optimizations.
Cause: a task merges the index segments that its plan holds, with their fragment bitmaps from before the update.
Its files follow the restore marker, and Lance sees no commit after the plan's read version. The CreateIndex
covers the changed fragment again. Its `removed_indices` are the table's current ones, so they show nothing.
--control archives the version, so that it is not lost.
"""

import os
import pickle
import time

import lance
import pyarrow as pa
from lance.optimize import OptimizeIndices
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result


def open_table():
    return cluster.connect().open_table("t")


def open_dataset():
    return open_table().snapshot().to_lance()


def run_plan(plan):
    results = [task.execute(open_dataset()) for task in plan.tasks]
    segments = [merge.execute(open_dataset(), results) for merge in plan.merges]
    return OptimizeIndices.commit(open_dataset(), segments)


with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    cluster.connect().create_table("t", pa.table({"id": [0, 1], "owner": ["old", "a"]}), "id")
    open_dataset().create_scalar_index("owner", "BTREE")
    open_table().append(pa.table({"id": [2, 3], "owner": ["a", "a"]}))
    cluster.require_command("archive")
    open_table().delete(keys=[3])
    queued_plan = pickle.dumps(OptimizeIndices.plan(open_dataset()))
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
    dataset = open_dataset()
    rows = pa.table({"id": [0], "owner": ["new"]})
    fragment, field_ids = dataset.get_fragments()[0].update_columns(rows, "id")
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    lance.LanceDataset.commit(dataset, operation, dataset.version)
    print(format_result(attempt(lambda: run_plan(pickle.loads(queued_plan)))[0]))
    keys = {
        owner: open_dataset().to_table(filter=f"owner = '{owner}'")["id"].to_pylist()
        for owner in ["old", "new"]
    }
expected_keys = {"old": [], "new": [0]}
finish(keys == expected_keys, expected_keys, keys)
