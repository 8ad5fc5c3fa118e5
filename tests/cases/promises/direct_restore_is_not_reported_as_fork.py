"""pylance 11 restores a version straight in the bucket. Pennon reports no fork, exports over it and
deregisters the table, so that acknowledged commit is discarded unnoticed. With --control the direct
commit is a delete.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, get_location, wait_until
from support.lance_clients import Bucket

SETTINGS = ["--cache-set=export_interval_s=2", "--catalog-set=archive_interval_ms=500"]
STATEMENT = "dataset.delete('id = 1')" if IS_CONTROL else "dataset.checkout_version(1).restore()"

with Cluster(*SMALL_CLUSTER, *SETTINGS) as cluster:
    bucket = Bucket(cluster)
    table = cluster.connect().create_table("t", pa.table({"id": range(10)}))
    location, version = get_location(cluster), table.append([{"id": 10}]).version
    assert wait_until(lambda: bucket.open_dataset(location).version == version, 60)
    job = bucket.run_with_pylance("11.0.0", location, STATEMENT)
    is_refused = "cannot be read" in job.stderr and bucket.open_dataset(location).version == version
    table.append([{"id": 11}])
    is_reported = not is_refused and wait_until(
        lambda: cluster.metric(cluster.caches[0], "pennon_forked_tables") == 1, 20
    )
    status_code = cluster.post("/v1/table/t/deregister", {}).status_code
finish(
    is_refused or (is_reported and status_code != 200),
    "the direct commit is refused, or it is reported and stops the deregistration",
    f"{job.stderr[-300:]}; fork reported: {is_reported}; deregistration status: {status_code}",
)
