"""A distributed compaction is planned (`Compaction.plan`) at a version that `pennon restore` loses. Its queued
tasks run and are committed after the restore, through new handles. On a table without stable row ids,
the compaction revives a row whose delete was acknowledged AFTER the restore, and removes
a row that is live. Unlike in the known issue, the transaction is made after the restore and has new files.

Promises: B1, B5, L5 ("edits rows of a fragment ... whose files are not those that it read").
Cause: translate/permissions.rs `check_fragment_messages` compares only the data files of a Rewrite's
`old_fragments` with the table's, not their deletion files. The new files follow the restore marker.
--control archives the version, so that it is not lost; Lance then reports a conflict.
"""

import os
import pickle
import time

import lance
import lance_namespace
import pyarrow as pa
from lance.optimize import Compaction
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.lance_clients import keep_row_addresses

with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    properties = {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}

    def build_options():
        return {"namespace_client": lance_namespace.connect("rest", properties), "table_id": ["t"]}

    def open_dataset():
        return lance.dataset(**build_options())

    def run_compaction(plan):
        results = [task.execute(open_dataset()) for task in plan.tasks]
        return Compaction.commit(open_dataset(), results)

    lance.write_dataset(
        keep_row_addresses(pa.table({"id": range(10)})), max_rows_per_file=5, **build_options()
    )
    cluster.require_command("archive")
    open_dataset().delete("id = 3")
    queued_plan = pickle.dumps(Compaction.plan(open_dataset(), {}))
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
    open_dataset().delete("id = 7")
    expected_keys = sorted(open_dataset().to_table()["id"].to_pylist())
    print(format_result(attempt(lambda: run_compaction(pickle.loads(queued_plan)))[0]))
    keys = sorted(open_dataset().to_table()["id"].to_pylist())
finish(keys == expected_keys, expected_keys, keys)
