# expected-failure: strict
"""A table has no row when it is registered, so its fence has no fragment guard. pylance 2 opens the last
version from before the registration straight in the bucket, and its `cleanup_old_versions` deletes the
data file of an older version that Pennon retains. With --control the newest version has a row.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket

LOCATION = "existing/empty.lance"

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    dataset = bucket.write_dataset(pa.table({"id": [1]}), LOCATION, data_storage_version="2.0")
    dataset.insert(pa.table({"id": [2]}))
    dataset.delete("id = 1" if IS_CONTROL else "true")
    call_route(cluster, "register", {"location": LOCATION})
    statement = "dataset.cleanup_old_versions(datetime.timedelta(0))"
    bucket.run_with_pylance("2.0.1", LOCATION, statement, dataset.version)
    file_count = len(bucket.list_keys(f"{LOCATION}/data/"))
finish(file_count == 2, "2 data files", file_count)
