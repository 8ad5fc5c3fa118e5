"""pylance 0.25, whose cleanup reads no branch file, opens a version from before the registration
straight in the bucket. Its `cleanup_old_versions` deletes the data file of an acknowledged append.
With --control it is pylance 3, which the cleanup guard stops.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket, open_dataset

LOCATION = "existing/t.lance"
STATEMENT = "dataset.cleanup_old_versions(datetime.timedelta(0), delete_unverified=True)"

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION, data_storage_version="2.0")
    call_route(cluster, "register", {"location": LOCATION})
    open_dataset(cluster).insert(pa.table({"id": [2]}))
    bucket.run_with_pylance("3.0.1" if IS_CONTROL else "0.25.2", LOCATION, STATEMENT, 1)
    file_count = len(bucket.list_keys(f"{LOCATION}/data/"))
finish(file_count == 2, "2 data files", file_count)
