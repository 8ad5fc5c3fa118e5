"""pylance 2 reads no branch file, and decodes a fence. It opens the last version from before the
registration straight in the bucket, and its `cleanup_old_versions` deletes the data file of an older
version that Pennon retains. With --control it is pylance 3, which the cleanup guard stops.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket

LOCATION = "existing/t.lance"
STATEMENT = "dataset.cleanup_old_versions(datetime.timedelta(0))"

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    for mode in ["create", "overwrite"]:
        bucket.write_dataset(pa.table({"id": [1]}), LOCATION, mode=mode, data_storage_version="2.0")
    call_route(cluster, "register", {"location": LOCATION})
    bucket.run_with_pylance("3.0.1" if IS_CONTROL else "2.0.1", LOCATION, STATEMENT, 2)
    file_count = len(bucket.list_keys(f"{LOCATION}/data/"))
finish(file_count == 2, "2 data files", file_count)
