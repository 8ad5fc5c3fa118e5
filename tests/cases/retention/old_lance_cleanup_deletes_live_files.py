"""A maintenance job with pylance 13 runs `cleanup_old_versions` in the bucket on a table that was
registered since. It deletes the data file of an acknowledged append, and the head becomes
unreadable. With --control the job uses pylance 15.
"""

import os
import sys

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    restart_cache_nodes,
)
from support.lance_clients import Bucket, open_dataset

PYLANCE_VERSION, LOCATION = os.environ.get("PYLANCE_VERSION", "13.0.0"), "existing/t.lance"
if IS_CONTROL:
    PYLANCE_VERSION, os.environ["PYLANCE_15_PYTHON"] = "15", sys.executable

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION, enable_stable_row_ids=True)
    call_route(cluster, "register", {"location": LOCATION})
    open_dataset(cluster).insert(pa.table({"id": [2]}))
    # Without delete_unverified, Lance deletes a file that no manifest names once it is 7 days old.
    job = bucket.run_with_pylance(
        PYLANCE_VERSION,
        LOCATION,
        "print(dataset.cleanup_old_versions(datetime.timedelta(0), delete_unverified=True))",
    )
    print("cleanup:", job.stdout.strip(), job.stderr.strip()[-200:])
    restart_cache_nodes(cluster)
    actual, _ = attempt(lambda: cluster.connect().open_table("t").take([0, 1])["id"].to_pylist())
finish(actual == [1, 2], "the ids [1, 2] at the head", format_result(actual))
