"""A table is deregistered and registered again. pylance 11 restores a tag from before the
registration straight in the bucket. That commit is acknowledged, Pennon reports no fork, and its
export and deregistration supersede or delete that manifest. With --control the restore uses pylance
14, and is refused.
"""

import subprocess
import sys

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    get_location,
    wait_until,
)
from support.lance_clients import Bucket, install_pylance

SETTINGS = ["--cache-set=export_interval_s=2", "--catalog-set=archive_interval_ms=500"]

with Cluster(*SMALL_CLUSTER, *SETTINGS) as cluster:
    bucket = Bucket(cluster)
    call_route(cluster, "create", pa.table({"id": [1]}))
    call_route(cluster, "tags/create", {"tag": "golden", "version": 1})
    call_route(cluster, "insert", pa.table({"id": [2]}))
    location = get_location(cluster)
    call_route(cluster, "deregister")
    call_route(cluster, "register", {"location": location})
    program = (
        f"import lance; lance.dataset({bucket.format_uri(location)!r}, version='golden', "
        f"storage_options={bucket.options!r}).restore()"
    )
    with install_pylance("14.0.0" if IS_CONTROL else "11.0.0") as environment:
        job = subprocess.run(
            [sys.executable, "-"], input=program, env=environment, capture_output=True, text=True
        )
    if "Not supported" in job.stderr or "DataFragment.row_id_sequence" in job.stderr:
        finish(True, "the direct restore is refused", job.stderr[-200:])
    assert job.returncode == 0, job.stderr
    direct_version = bucket.open_dataset(location).version
    native_version = call_route(cluster, "insert", pa.table({"id": [3]}))["version"]
    is_reported = wait_until(
        lambda: cluster.metric(cluster.caches[0], "pennon_forked_tables") == 1, 15
    )
    status_code = cluster.post("/v1/table/t/deregister", {}).status_code
    ids, _ = attempt(
        lambda: bucket.open_dataset(location, direct_version).to_table()["id"].to_pylist()
    )
finish(
    is_reported and status_code != 200,
    "the direct restore is refused, or it is reported and stops the deregistration",
    f"direct version {direct_version}, native version {native_version}; fork reported: {is_reported}; "
    f"deregistration status: {status_code}; the bucket's version {direct_version} reads {str(ids)[:120]}",
)
