"""A delete is prepared AFTER `pennon restore` with `LanceFragment.delete` on each fragment. A fragment without
a match keeps its deletion file from before the restore, and `table.commit` refuses the whole delete.

Promises: L7, B6.
Cause: translate/rebase.rs reads the unchanged deletion file, and `CommitSource::get_object_size` counts it
as new. --control leaves the restore out.
"""

import os
import time

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

with Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    dataset = cluster.connect().create_table("t", pa.table({"id": [-1, -2]})).snapshot().to_lance()
    dataset.insert(pa.table({"id": range(10_000)}))
    dataset.delete("id % 3 = 0")
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    time.sleep(1.5)
    table = cluster.connect().open_table("t")
    dataset = table.snapshot().to_lance()
    fragments = [fragment.delete("id = -1") for fragment in dataset.get_fragments()]
    operation = lance.LanceOperation.Delete(fragments, [], "id = -1")
    result = attempt(lambda: table.commit(lance.Transaction(dataset.version, operation)))[0]
finish(not isinstance(result, BaseException), "a new version", format_result(result))
