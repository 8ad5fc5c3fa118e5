"""A job with pylance 11 runs `cleanup_old_versions` in the bucket, without `delete_unverified`. It
deletes the data file of a version that was tagged through Pennon. With --control the job uses
pylance 15.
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
    wait_until,
)
from support.lance_clients import Bucket, open_dataset

PYLANCE_VERSION, LOCATION = os.environ.get("PYLANCE_VERSION", "11.0.0"), "existing/t.lance"
if IS_CONTROL:
    PYLANCE_VERSION, os.environ["PYLANCE_15_PYTHON"] = "15", sys.executable

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION, enable_stable_row_ids=True)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "tags/create", {"tag": "golden", "version": 1})
    call_route(cluster, "insert", pa.table({"id": [2]}))
    version = call_route(cluster, "delete_rows", {"row_ids": [0]})["version"]
    assert wait_until(lambda: bucket.open_dataset(LOCATION).version >= version, 90), (
        f"version {version} was not exported"
    )
    job = bucket.run_with_pylance(
        PYLANCE_VERSION, LOCATION, "print(dataset.cleanup_old_versions(datetime.timedelta(0)))"
    )
    print("cleanup:", job.stdout.strip(), job.stderr.strip()[-200:])
    restart_cache_nodes(cluster)
    actual, _ = attempt(
        lambda: open_dataset(cluster, version="golden").to_table()["id"].to_pylist()
    )
finish(actual == [1], "the ids [1] at tag golden", format_result(actual))
