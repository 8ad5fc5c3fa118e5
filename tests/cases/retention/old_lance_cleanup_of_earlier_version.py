"""pylance 13 opens a version from before the registration straight in the bucket, and runs
`cleanup_old_versions`. It deletes the data file of an acknowledged append. An export of release
16d2364 can be opened likewise. With --control it opens the newest version, and is refused.
"""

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

LOCATION = "existing/t.lance"
STATEMENT = "print(dataset.cleanup_old_versions(datetime.timedelta(0), delete_unverified=True))"

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION, enable_stable_row_ids=True)
    call_route(cluster, "register", {"location": LOCATION})
    open_dataset(cluster).insert(pa.table({"id": [2]}))
    job = bucket.run_with_pylance(
        "13.0.0", LOCATION, STATEMENT, table_version=None if IS_CONTROL else 1
    )
    print("cleanup:", job.stdout.strip(), job.stderr.strip()[-200:])
    restart_cache_nodes(cluster)
    actual, _ = attempt(lambda: cluster.connect().open_table("t").take([0, 1])["id"].to_pylist())
finish(actual == [1, 2], "the ids [1, 2] at the head", format_result(actual))
