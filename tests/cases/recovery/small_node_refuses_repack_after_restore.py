"""After `pennon restore`, a node with the minimum `memory_bytes` of 128 MiB refuses every repack of columns,
even a new one of 10 rows: "the operation needs ... bytes of Request memory ... split it into smaller ones".

Promises: L2, M1 (at least 128 MiB), O2.
Cause: translate/repacked_columns.rs `find_changed_values` reserves 32 MiB whatever the size of the files,
and such a node has 28 MiB of Request memory. --control leaves the restore out.
"""

import os
import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, attempt, finish

with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), cache={"memory_bytes": 128 * MIB}
) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    cluster.connect().create_table("t", pa.table({"id": range(10)}), "id")
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    time.sleep(1.5)
    dataset = cluster.connect().open_table("t").snapshot().to_lance()
    dataset.add_columns({"extra": "id + 1"})
    options = {"scope": "repack_columns", "max_data_files_per_fragment": 1}
    result = attempt(lambda: dataset.optimize.compact_files(**options))[0]
finish(getattr(result, "files_added", 0) == 1, "the repack lands", str(result)[-300:])
