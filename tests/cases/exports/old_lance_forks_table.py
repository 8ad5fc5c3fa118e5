"""pylance 11 deletes a row straight in the bucket, and a native append follows. Both are
acknowledged as the same version, and Pennon goes on serving the deleted row. With --control the
direct writer is pylance 13, and is refused.
"""

import os

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket, open_dataset

PYLANCE_VERSION, LOCATION = (
    "13.0.0" if IS_CONTROL else os.environ.get("PYLANCE_VERSION", "11.0.0"),
    "existing/t.lance",
)

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1, 2]}), LOCATION, enable_stable_row_ids=True)
    call_route(cluster, "register", {"location": LOCATION})
    job = bucket.run_with_pylance(
        PYLANCE_VERSION, LOCATION, "dataset.delete('id = 1'); print(dataset.version)"
    )
    native_version = cluster.connect().open_table("t").append([{"id": 3}]).version
    print(
        f"direct delete: {job.stdout.strip() or job.stderr.strip()[-250:]}; native append: {native_version}"
    )
    print("ids in the bucket:", bucket.open_dataset(LOCATION).to_table()["id"].to_pylist())
    expected, actual = (
        [1, 2, 3] if job.returncode else [2, 3],
        open_dataset(cluster).to_table()["id"].to_pylist(),
    )
finish(actual == expected, f"the ids {expected}, after every acknowledged commit", actual)
